# One damaged inline value failed every backup

- Date: 2027-01-09

A model suspected it by reading, and another, testing the operator's tools, flipped one bit of a checkpoint in its key's root. `backup` exited with 1 until a server had loaded that key, since only servers used the root's second checksum.

The backup now salvages the root as a server does, once the same wrong bytes have arrived ten times. Its CAS writes those bytes back unchanged, the copy has `is_damaged` in place of the value, and a warning names the key.
Such a root takes a few seconds longer. A damaged chunk or segment still fails the backup, with its name.

The first attempt counted the ten reads within one attempt of the CAS. The test's store answers every eighth read with a stale 404, which restarted the count for ever.

`BackupSourceTest.damagedInlineValueIsRestoredAsDamaged` shows it.
