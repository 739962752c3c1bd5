# A server without peer links expired the leases of healthy holders

- Date: 2027-01-09

A model, testing five real servers, cut one off from its peers, but not from the store or its producers. Up to 14 of 16 Java workers that renewed on time got `FENCED` for their 5 s deliveries, in both layouts and in 0.3.0. It saw no second holder and no lost write.

**Cause.** Both sides own the root. The side that writes it continuously wins every CAS, and so sees no stall. The other side backs off for up to 2 s and fails its renewals, and the winner expires those leases.

**Fix.** It is in the server, so that it covers every client and a load balancer.

- `ConflictReports`: a server with an unreachable peer writes its count of lost CASes to its process object, and reads the objects of the peers to which it has no route. 0.3.0 only checks that this object exists.
- `WritePauses`: for 10 s after a new count, a root stays unwritten for 1 s, from 1.5 s before its next deadline. A dead peer reports nothing new, so a crash does not keep pausing writes.
- `Committer#onLost`: within 4.5 s of a deadline, the loser keeps its renewals open and backs off for at most 120 ms.

**Cost.** Each server makes one read a second for each peer without a route, for 4 minutes after that peer has stopped. During a partition it makes up to one more write a second, and a root with many near deadlines commits only about once a second. A pause that starts late delays an expiry by up to 1 s.

**Limits**, from the code and not reproduced. The winner does not pause in time if it runs 0.3.0, if it still reaches a loser that cannot connect to it, or if the first conflict comes within about 2 s of the deadline. Nor does it after 4 minutes of a partition without conflicts, until the member list shows the peer again. A load and a CAS that outlast the pause still lose.

**Test.** `IsolatedServerTest`, whose live holder loses its lease in both layouts without the fix. Its two other tests bound the expiry of a dead holder's lease, and pass with and without the fix. With five real servers, 0 of 16 workers lost a delivery in 60 s, in one run for each layout.

[Reports of blocked renewals](blocked-renewal-loses-lease.md) have since replaced the counts and the fixed pause.
