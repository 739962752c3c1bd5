# Rollbacks that no witness shows

- Date: 2027-01-09

The documentation listed three kinds, and a model reproduced one as a tester: after one key's root was replaced with its previous version and the server restarted, token 2 was granted twice.
A `Witness` shows only a rollback that undoes one of its own writes.

**Fixed where a server knows the lost version.** A server that had seen a later version of a root never used an earlier one, but took it for a stale read for ever. It raised no alarm, so the next restart
repeated tokens. If it wrote the later version itself, then on every sixth such read `RootLoader` now writes the old version back under its own tag. That succeeds only if the root has gone back, and raises the alarm. It covers single roots and the last 2 s before
an outage, once a call uses the root. It costs a rejected write for six stale reads in a row. `RollbackDetectionTest.rootThatAloneWentBackRaisesTheAlarmOfItsOwner` shows it.
My first version also trusted versions that were only read, and raised a false alarm in 22 of 200 recovery seeds, where stale reads returned what the recovered bucket had lost.
A model then found that this server left at once, and that the peer which inherited the root granted the key again. It now keeps refusing the root while it marks its peers' witnesses, and stops after them
(`rootThatAloneWentBackIsNotServedByThePeerThatInheritsIt`). The marks are CAS writes, so lagging reads delay them, and the root stays refused meanwhile.

**No fix once no process remembers the lost write.** The bucket is the only durable storage. After a rollback of all objects it is byte for byte a state that it once had. A server that starts on it cannot tell that from
a crash at that moment, after which it must serve. This covers a rollback while no server ran, and one whose servers all stop before they reach the store again. Clients know higher tokens, but a new client knows none.
`RollbackDetectionTest.rollbackWhileNoServerRanRepeatsNoToken` is marked as expected to fail.

**Open for a single root, or the last 2 s, that its writer does not use again.** Detection needs a second object that is written between each commit and its reply. For the last 2 s that is the witness. I built that, and
[fourteen tests failed](rollback-without-outage-served.md). For a single root, the second object must hold every root's version, so all commits of the cluster would share one key, which takes about 15 writes a second.
A rollback of both objects would pass again, so no number of objects covers every case. `rootThatAloneWentBackBeforeARestartIsNotGrantedAgain` and `rollbackOfTheLastCommitBeforeARestartRepeatsNoToken` are marked as expected to fail.
