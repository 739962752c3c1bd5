# Repeated probes withheld a crashed server's follow-up

- Date: 2027-01-09

A model found this as a tester. No release had this cause. No server reached another. One committed a completion and crashed before the hand-over, while the other two had the partition loaded. The follow-up did not arrive in 50 s.

**Cause.** Only [a commit after a probe](probe-of-stale-key.md) shows that a copy of the key is stale. Each probe restarted that commit's timer, and two owners of a partition probe after each lost CAS.

**Fix.** The commit comes at most 30 s after the first probe.

**Cost.** While a partition has two owners, each commits the key of every task in flight once in 30 s. The follow-up can be that late.

**Test.** `StaleProbeTest.followUpArrivesWhileTwoOwnersOfThePartitionKeepProbing`.
