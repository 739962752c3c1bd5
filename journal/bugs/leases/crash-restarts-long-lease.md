# A crash of all servers lost the time since the last grant

- Date: 2027-01-09

A model that tested release 0.3.0 killed all servers at second 110 of a lease of 120 s, and the key stayed held until second 174. Another showed the same cause as lost data: 78 s after
an enqueue with a `unique_for_ms` of 30 s, a restarted server dropped the next one as a duplicate. New servers continue a root's clock from the
readings in `clocks`, and those were written only until a minute after the last grant or renewal.

The first fix kept writing while any server had a lease or a delivery in memory. That missed unique IDs, and in `objects` the held keys whose roots no server has loaded since a restart.
No server knows all deadlines, so `clocks` is now written every 1.5 s in any case.

The cost is 2,400 writes an hour in an idle cluster, about $0.012 on S3 Standard. `ExpiryAcrossOwnersTest` and `UniqueIdsTest` show it.
