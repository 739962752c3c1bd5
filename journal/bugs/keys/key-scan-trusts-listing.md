# The scan for older keys trusted one listing, and skipped damaged roots

- Date: 2027-01-09

A model found both by reading. In `objects`, the keys from before feature level 2 can be found only in the store's listings. The scan waited a minute, listed each prefix once, and then
reported the index as complete. With a listing that lagged more, or a key root that was damaged at that moment, a key stayed out of every listing and never expired, while pages no longer said `incomplete`.

The scan now first writes an empty key root under each prefix, after the old servers' last write. A listing counts only if it has that sentinel, and if every root in it could be read.
Otherwise the prefix is listed again, after 40 s at first and about 85 minutes at most, and pages say `incomplete` until then. The cost is 16 small objects, and a log warning for each repetition.
`KeyListingTest` has both cases.

This proves a listing that lags as a whole. It cannot detect a store that shows a newer object and omits an older one: nothing else in such a bucket refers to an old key's root, so no
read can tell that bucket from one without the key. Such a key appears with its next acquisition. A bucket whose scan 0.3.0 has completed is not scanned again.
