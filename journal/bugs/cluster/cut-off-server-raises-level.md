# A cut-off server raises the feature level, and ends the older majority

- Date: 2027-01-10

A tester (a model) cut one upgraded server off from two old ones for 165 s. The old ones exited with "The bucket has feature level 4", and could not start again.

**Cause.** `MemberRegistry` dropped the members that had been silent for 120 s, and raised the level to that of the rest in the same CAS. Silence does not show that a server has stopped.

**Fix.** Dropping and raising are two writes. A server drops members only with the quorum. It raises the level only with the quorum, by a CAS on a version that it has known for 20 s. A running server that is missing from the list adds itself within 15 s, and so fails that CAS. The server that replaces the last old one at its address skips the 20 s, but not the quorum.

**Options.** The quorum alone was the first idea. It fails when the upgraded servers have it: two new servers would still end a running old one, and with it the way back. The delay alone fails when the cut-off server is an old one, which still drops the majority, and the operator then upgrades just that server. The list then looks like that of the last upgrade.

**The first fix was incomplete.** A second tester (a model) upgraded the cut-off old server just as the partition ended. The list had only that server, and the old majority gave it the quorum. So the level now also waits while any peer's heartbeat has a lower one.
A dropped old minority can still be ended, if the last other server is upgraded in the up to 15 s before it registers again. Closing that needs the 20 s in every upgrade.

**Cost.** After an upgrade that changes addresses, the level rises 20 s later. After one that keeps them, it rises one tick and one write later.

**Tests.** `FeatureLevelTest.partitionBetweenTheReleasesKeepsTheLevel` and `upgradeOfAServerThatDroppedTheMajorityKeepsTheLevel`. Six of their eight cases fail without the fix. In the other two, an old server probably refreshes the list first. The tester's script passes.
The long pause of `RollingUpgrade` rose from 190 to 210 s, so that it still outlasts the activation.

The same commit adds level 5. One random seed in eight now starts at level 4, and `ReleaseSchema` fails any run that stores a field there which 0.5.0 lacks.
