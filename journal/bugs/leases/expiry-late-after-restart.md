# A dead holder's key expired a whole retention late

- Date: 2027-01-09

A model that tested release 0.3.0 restarted the servers of an `objects` cluster during the leases of dead holders. Nothing loaded those keys' roots until the next visit of the expiry pass, one
retention later. That visit ended the lease, and the idle time started only then.

The idle time now starts at the lease's deadline plus the longest grace period, by the root's clock, which never runs fast. That alone is not enough: the visit itself
still sees the key as held, because an expiry needs a commit first, and its reply postponed the next visit by another retention. So the reply reports the same time.

It costs nothing. `KeyExpiryTest` shows it.
