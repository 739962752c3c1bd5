# Long polls failed on a healthy cluster while tasks moved

- Date: 2027-01-10
- Summary: The proof of emptiness needed a moment at which no partition had a move in progress, and a busy `packed` queue has none.

**Symptom.** With thousands of idle workers in `packed`, long polls got `UNAVAILABLE`, "may have messages, but delivered none in time": 105 in a bench run without faults, and 6,251 in one with short outages.

**Reproduction.** The job cycle's model, with a print at each place that sends this failure. All runs had `--layout packed` and no fault:

| Options | Failed polls |
|---|---|
| `--rate 2000 --workers 7.5` | 0. Few polls reach the end of their 20 s |
| `--rate 1000 --workers 30` | 0 in 60 s. Single tasks go straight to their keys' shards |
| The same with `--enqueue-batch 10` | 20,459 in 60 s |
| That, after the fix | 0 in 60 s |

**Cause.** A task that is enqueued in another shard than its key's moves there, which takes two commits. A partition with a move in progress failed the search's query, and one such partition of 64 failed the whole round.
The polls searched again until 5 s after their waits: 18,246 ended so. The other 2,213 were in a partition that had a move of its own whenever it looked. The first guess, unchecked keys, appeared in no failure.

**Fix.** Only the messages that were ready before the call matter. A partition answers the query once the moves that it had at that moment have arrived, and ignores later ones. The second round, which existed, then finds those messages, since none moves twice.
It now also runs if the queue has gained a partition during the first. A failed round no longer erases an earlier round's proof.

**Test.** `PartitionSearchTest.pollsEndAsEmptyWhileSomePartitionAlwaysHasAMoveInProgress`. Planted bug: `search-ignores-moves`.
