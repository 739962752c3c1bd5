# Three tests of large transfers failed on a busy machine

- Date: 2027-01-09

CI showed the failures at a load near 100. A model reproduced a failure of each test. In all three, the server followed its documentation, and the test assumed a speed.

| Test | Cause | Reproduction | Replacement |
|---|---|---|---|
| `ManyReadersTest.slowReadersShareChunksAndBlockNoWrite` | A download stayed unread until its turn, and a server closes one after 30 s without progress | Three copies of the class on one core: `Premature EOF` in all three | The ten verified downloads read 512 KiB a second until their turn. The other 290 read nothing, and the bound on store reads is the same |
| `ManyReadersTest.exchangeServesMoreReadsThanFitInMemory` | Its reads keep response memory short, so a client that reads nothing for 2 s is disconnected. A pause of the test's JVM is enough | `SIGSTOP` for 4 s: `RST_STREAM` with `CANCEL` | It opens another stream, but only after a pause of at least 1 s. Its first version still failed if `SendBuffer` ignores a client's progress |
| `LargeSegmentTest.largeSegmentOfFormat1IsReplacedByBoundedObjects` | A dequeue had 2 minutes for a fixed amount of work: first the conversion of a 275 MB segment, then the move of its 270,000 tasks to the lanes of their keys, during which it gets `UNAVAILABLE` | One core, shared with nine busy loops: the second wait timed out. The first, as in CI, did so only in a run during which the machine also froze for 88 s | Each 16 MiB that the server writes must take under 2 minutes, and a wait may write at most 3 GiB |

The conversion reads and writes as much as in 0.3.0, and pauses of the server of 3 s and 10.5 s do not restart it. It takes 13.1 to 13.6 s of the server's CPU time, where 0.3.0 took 10.7 to 10.9 s.
The difference is the MD5 of the fingerprints that [correct a damaged byte](../../../docs/storage-format.md#a-root). The optimizing compiler did not shorten it.

With eleven busy loops on its core, the new test passes in 635 s. The bound on written bytes ends a conversion that keeps restarting in its sixth run. The 2 minutes allowed about 13 on an idle machine.

**What remains.** With nine of these tests on one core, `concurrentUploadsOfDistinctValuesAllArriveAndAreReadBack` exceeds the 2 minutes for an upload's retries. CI has not shown that.

A second model checked the three replacements. The first one of the `Exchange` test was weaker: it took any gap between messages for a pause, so a server that stalled and then cancelled passed. A thread now measures the JVM's own pauses.
