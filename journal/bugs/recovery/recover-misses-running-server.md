# `recover` missed a server that had just started

- Date: 2027-01-09

It was a known limit, and a model reproduced it as a tester. With reads and listings 25 s behind, `recover` exited 0, and a server that had started just before granted token 1 of the old generation.
`ServerFence` found witnesses through a listing and the member list, and both omitted that server.

| Option | Verdict |
|---|---|
| Confirm `members` by CAS | Under that lag a server serves before its own CAS on the list has succeeded, and peers remove one that they cannot reach |
| Wait until a listing shows a new marker | It assumes that listings lag in order, and that they are permitted |
| Each server rewrites `alarm` periodically | With opaque tags, each conflict costs a read lag |
| **A log of create-only entries** | Chosen |

A starting server creates the next free entry of one of sixteen sequences in `ProcessLog`, before it confirms the alarm. `recover` stores the alarm, and reads each sequence until it can create an entry itself,
which proves that there is no later one. So a server either sees the alarm or is fenced. Servers of release 0.3.0 write no entry, and are found as before.

A server's polls now keep its store from falling silent, so its first commit after a second without a write check waits for one. Otherwise stale reads would hide the fence.

A start costs one object and a search of about 2 log n reads, inside its wait for an alarm. `recover` reads one entry for each start that the bucket has had, and waits for as long as reads lag.

`RecoveryTest.serverThatListingsAndTheMemberListOmitRepeatsNoToken` shows it, also with listings denied.
