# A backup failed on a damaged byte that servers correct

- Date: 2027-01-09

**Found by** a tester, a model, on real processes. With one bit flipped in each segment's index, a server read all 600 keys, but `backup` exited with 1.

**Cause.** `StoredRoot` verified indexes, request records and runs by their checksum alone.

**Fix.** It uses `ObjectRepair`, as a server does. No other reader of a range lacks it. The copy keeps the byte, and its readers correct it. There is no cost.

**Test.** `DamagedObjectTest.oneDamagedByteOfASegmentIndexDoesNotFailABackup` and `oneDamagedByteOfARunIsCorrected`.

The planted bug `no-payload-checksum` had not removed the check of a ranged read since that moved to `ObjectRepair`, and 5,000 seeds did not catch it. It removes that check again, and seed 4 catches it.
