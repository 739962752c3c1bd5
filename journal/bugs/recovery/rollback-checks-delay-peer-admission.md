# Rollback checks kept a restarted server out of the cluster

- Date: 2027-01-09

A model found it with the simulation's seeds 703174 and 703885. After a store outage of under 1 s and a crash, the restarted server answered renewals with
"no reachable owner" until 2.7 to 3 s after it had opened its bucket. The survivor saw no outage any more, and ended a short lease.

**Cause.** A server admits a peer by reading its process object. The outage's 503s had lowered the read rate limit of the survivor's control loop to 10 a second.
Its reads of the witness and the sentinel, which release 0.3.0 does not send, have a higher priority and used all of that until the limit rose.

**Fix.** `PeerAdmission` reads with `StoreClient.getObjectFirst`, ahead of every queued read. The same priority would not be enough, because 32 reads of checks can be queued.

**Test.** `MembershipTest.serverRestartedAfterAStoreOutageIsAdmittedBeforeItRefusesCalls`, and both seeds.

**Cost.** While reads are paced, each attempt to admit a peer delays the checks by one read.
