# A resumed server of 0.2.0 granted keys that no listing had

- Date: 2027-01-09

A model that tested upgrades paused a server of 0.2.0 in an `objects` cluster until the feature level had risen and the key scan had ended. On resuming, its reads of `members` failed for 5 s,
and it granted 200 new keys before it exited. It indexes no names, and a new key has no root whose level would stop it, so complete listings lacked them all.

A server that has seen such a member dropped from the list now overwrites that member's witnesses once level 2 is agreed. A resumed server holds its replies until it has extended its witness, so it acknowledges nothing.
The obvious value, the marker that `recover` writes, would have made the old server raise the alarm for the whole bucket. The witness is made unreadable instead, which the old server logs as damage.

It costs one write for each such member and endpoint. The servers remember the member only in memory, so it is not fenced if all that saw it dropped stop before the level is agreed.
`FeatureLevelTest` shows it.
