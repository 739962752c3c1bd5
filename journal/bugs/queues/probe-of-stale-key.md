# A stale copy of a key hid a completion from its partition

- Date: 2027-01-09

A model suspected this from reading, and another reproduced it in the simulation. Two servers could not reach each other. One delivered a task; the other
committed its completion, and crashed before the hand-over. The follow-up did not arrive, although the first server had loaded the partition again.

**Cause.** The partition probed the key, whose cached root answered without a commit that the lease still held. The next probe was due at the lease's deadline.

**Fix.** A commit follows 3 s after the last probe, and its conflict loads the result. While a cut-off peer is alive, it waits 15 s.

**Mistake.** The first fix committed once for each probe. A tester, a model, showed that two owners of a partition with 1,000 tasks in flight then made 20,609 writes in 12 s, against 1,189. A limit of one commit in 5 s still gave 11,714, because the two owners of each key reloaded it. Waiting only for a known cut-off peer gave 9,350. Waiting for as long as that peer was alive withheld the follow-up of a third server that had crashed, as another tester showed.

**Cost.** Up to one write on the key for each probe: once for each visibility timeout that a task outlasts, and once after its partition is loaded.

**Test.** `StaleProbeTest`.
