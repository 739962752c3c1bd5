# A stale copy of a key hid a completion from its partition

A model suspected this from reading, and another reproduced it in the simulation. Two servers could not reach each other. One delivered a task; the other
committed its completion, and crashed before the hand-over. The follow-up did not arrive, although the first server had loaded the partition again.

**Cause.** The partition probed the key, whose cached root answered without a commit that the lease still held. The next probe was due at the lease's deadline.

**Fix.** Every probe is confirmed by a commit, whose conflict loads the result.

**Cost.** One write on the key for each probe: once for each visibility timeout that a task outlasts, and once after its partition is loaded.

**Test.** `StaleProbeTest`.
