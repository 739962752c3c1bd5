# A change of layout let a retry be applied again

- Date: 2027-01-09

A model found this by reading. A conversion replaces request records with a horizon, but gave each new root only the horizons of the roots whose rows it received. A closed partition's rows are
dropped, so the retry of an enqueue that it had accepted met no horizon, and added its messages again. The same held for a retry that selects another partition in the new layout.

Every shard, partition and the catalog now get the highest horizon of the whole backup. The conversion also writes the roots that receive no row: every shard, and each partition that is in its
queue's span or initial count, or had a row. That costs one small object for each closed partition in `objects`.

That left the roots that do not exist: an expired key has none after a conversion to `objects`, so the retry of its acquisition was granted again. From feature level 3 the horizon is therefore also in `format`,
and applies to every root. Release 0.3.0 refuses that field, and a restored bucket kept its feature level, so the case remained for a backup of that release.
[Every restore now raises the level to 3](restores-of-old-backups-repeat-tokens.md), as the servers of an upgrade do.

A model testing real servers then showed the closed partition's case too. In `LayoutConversionTest`, `retryAtAClosedPartitionIsNotAppliedAgain`, `retryOnAnExpiredKeyIsNotAppliedAgain` and `retryOnAnExpiredKeyOfRelease03IsNotAppliedAgain` show the fixes.
