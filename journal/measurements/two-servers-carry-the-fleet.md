# Where the time goes while two servers carry the fleet

- Date: 2027-01-10
- Summary: In progress.

## The question for a machine of 32 cores

While one server of three is lost, how do the survivors' 8 cores divide among handshakes, loads of moved roots, repeated work and ordinary cycles in `objects`? And what does each change gain there?
The fleet, its store and its generators need about 28 cores, so a smaller machine cannot answer that.
