# A stale member list delayed expiries by 6 s

- Date: 2027-01-09

**Found by** a model, as a tester of [the read of `members` before each expiry](restart-in-partition-fences-holders.md). After a restart of all servers or a rolling restart, with lagging reads and a server down, a dead holder's key was up to 6.2 s late on real servers.

**Cause.** Any other process ID at an unreachable address counted as a new server, also that of a predecessor. Each change between two versions of the list restarted the wait for its first report.

**Fix.** `HeartbeatExchange.recordListedProcess` applies three rules to both readers of the list.

- A list that lacks the reader may be older than the reader. It starts no wait, and replaces no process that has answered.
- A process is dead if another one at its address has answered a heartbeat that was sent after the list first showed it.
- The 6 s count from the first time that the list showed the process.

**Cost.** A server remembers up to 64 process IDs for each address. One that was removed from the list does not wait for a new server until it has registered again, within 15 s.

**Tests.** `PeerDiscoveryTest.laggingReadsDelayNoExpiryAfterARestartOfAllServers` and `laggingReadsDelayNoExpiryAfterARollingRestart` failed before. On real servers, the longest of 16 delays was then 0.1 s.
