# Twenty times the peak, on release 0.5.0

- Date: 2027-01-10
- Summary: Questions for separate machines; the runs have not been made yet.

## The questions

[Twelve servers](ten-times-the-peak.md) saturated at 74,000 cycles/s, while the network's tunnel and steal time took 44% of each machine. One machine has neither, nor the cores for 12 servers and their generators.

1. Does the tunnel's time follow packets or bytes, and are they the clients', the peers' or the store's?
2. Which work of a server grows between 3 servers and 12, and between a steady load and a backlog?
3. Does [the rule for a slower machine](../decisions/growing-clusters.md#a-slower-machine) shorten a recovery, against the older rule on the same machines?

A second set of machines:

4. Does the default shard count now hold the rate of `--shards 192`, and does a bucket grow from 3 servers to 24 and back under load?
5. Does a second optimizing compiler thread shorten the cold start? Does less read-ahead after a move shorten a recovery? Half of the servers of one run get each change.
6. Does goodput hold at twice the capacity with a larger heap?

A third set:

7. Near capacity, up to five of 12 servers ran at half their weight while the others were saturated. Does a faster return raise the goodput? Two clusters run both rules, and then swap them.

A last set, on the final code:

8. Which rates do 12 and 24 servers, and 8 with `objects`, hold from a cold start and through the faults? How does the highest rate follow the server count?
