# Servers announced a queue's settings for as long as a partition lasted

- Date: 2027-01-09

**Found by** a model that ran `StaleOwnerWaitTest` with other seeds. In about 3% of the runs with four partitions, a poll got a message more than 2.5 s after its enqueue.
Lease waiters were not affected: in 300 runs, each had the key within 1.6 s of its release.

**Cause.** The queue had been configured just before the servers lost contact, so each of them owned the catalog and ran `QueueAnnouncer`. Each removal of the pending row lost its CAS.
The reload brought the row back, and its commit made the next server's removal lose too. So every server wrote every partition about once a second.
A consumer's transfer to the partition with the message was discarded with each lost CAS, and repeated 300 ms later.

**Fix.** A loop remembers the entries that it has announced until their removal is committed, and removes them again right after a reload.

**Failed attempt.** Omitting the announcer's commit after a load did not end the repetition.

**Test.** `announcementOfQueueSettingsEndsWhileEveryServerOwnsTheCatalog` failed before. The poll's test then passed with 200 seeds in each layout.

**Cost.** None was measured.

**What remains.** In `packed`, each owner of an idle shard with a partition still commits it every 4 s while the servers have no contact (`Root.reclaimSpace`).
A wait on a root that clients write through both sides can still take several seconds, since its server must win a CAS.
