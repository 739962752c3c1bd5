# Overlapping `next` with its completion

- Date: 2027-01-08
- Summary: The `next` of a completion waits at its partition while the completion commits on the key.

## Problem

With [keys acquired ahead](key-prefetch.md), a worker in `objects` still waited for two commits in a row: the completion on its key (1 W, where W is a write of about
62 ms), and then the claim on a partition that commits continuously (1.5 W). 19,400 workers with 2.21 s of work carry 8,000 cycles/s only if that gap averages under 215 ms.

## Options

| Option | Gap | Verdict |
|---|---|---|
| The client sends `complete` and `dequeue` together | 1.5 W | Not built: a second call in each cycle where CPU time is the limit, and a second socket for Python |
| The frontend sends both, and nacks the delivery after a refusal | 1.5 W | Not built. The partition has replied, so a stalled completion uses the next task's attempt |
| **The partition claims at once, and holds its reply until the hand-over** | 1.5 W | Chosen |
| Tasks are claimed in advance, and a dequeue is answered from memory | 1 W | Wrong. No record ties the delivery to its request, and a new owner must hide the whole pool for its visibility |

The key's hand-over reaches the partition after 1 W, usually before the claim's own commit, so the proof of the completion costs no command and no time. It names the
request, because two completions of one task can race and only the winner may get its claim. An unsent delivery already used no attempt, which makes the withdrawal local to the partition.
The key is released only after that commit, since until then another owner could replay the claim.

Only a first attempt speculates. A retry must not replay deliveries before its completion has succeeded.

| Virtual clock, 300 workers, seconds 10 to 15 | Gap p50 / p99, ms | Wait p50 |
|---|---|--:|
| Before | 153 / 237 | 308 |
| After | 98 / 234 | 206 |

300 Python worker processes in `objects` shared eight saturated cores with three servers and other jobs. Their median gap was 166, 327 and 393 ms on tasks enqueued in batches, and 160 and 249 ms on
follow-ups. These runs do not show whether the aim of 180 ms is met.

The price is that a refused completion whose partition still believes in the lease, as after a revocation, is answered after 1 s.

## Mistakes

- The next task of the *same* key is blocked until the hand-over. I first had the frontend repeat such a `next` after the completion, as it had before. That races with the hand-over, and
  delivered 4 of 10. The partition now keeps the call until the hand-over.
- 1,500 random seeds did not catch a withdrawal of a claim that a retry had delivered. It needs a hand-over that is later than the completion's reply. The audit now delays one, and seed 2 fails.
- I had accepted that a refused completion hides its claim if the partition also changes its owner within that second. One seed of 400 did just that. A fenced completion that may have claimed now
  has the partition withdraw the claim by its record. That is safe only if `FENCED` proves that no attempt succeeded, so a request with a caller's own ID no longer speculates.
- I tied the prefetch lead to the lease's retention, which turned it off for short visibilities. Now an open prefetch counts as half, which doubles the lead only while keys answer slowly. Its gain was not measured alone.

One case remains. If a completion is refused with another code than `FENCED`, and its partition is reloaded within that second, the claimed tasks stay hidden until their visibility ends.

## Skipping `next` among idle consumers

While a partition has idle consumers, every `next` from another root is empty, and costs a command. The receipt now records that state, and the frontend answers with a hint.
A cache in the frontend would be fresher, but only the receipt gives every attempt the same answer without a record. With batches this took the commands of a cycle from 7.26 to 6.49 (virtual clock).

At first a replayed dequeue omitted the flag, and so returned a different receipt for the same delivery. Both were valid, and no simulation compared them. The request record now keeps the flag, and the simulation compares receipts.

## The floor of the wait

The bench counts a call that ends one task and delivers the next toward both tasks' waits. So with a backlog the wait is two gaps. The model had counted it once, which hid this.

A root has one write in flight, and at 12,000 cycles/s every shard and partition writes continuously. A call waits for the rest of the present write and for its own, or 1.5 W.
**The wait of `stored-night.json` therefore cannot be below 3 W, about 190 ms, in either layout.** Its aims are 150 ms in `packed` and 180 in `objects`.

| `stored-night.json`, real servers, shortened, no preload, one run each | Cycles/s | CPU a cycle, ms | Wait p50 / p99, ms |
|---|--:|--:|---|
| `packed`, before | 12,748 | | 257 / 570 |
| `objects`, before | About 10,700 | 1.0 | |
| `objects`, after, with other changes of that hour; the backlog ended within the window | 11,741 | 0.87 | 458 / 1,502 |

| Way below 3 W | Why not |
|---|---|
| Two writes in flight on a root, by predicted tags | S3 orders concurrent conditional writes arbitrarily, and refuses the loser. Even four in flight would give 2.25 W (calculated) |
| Enough shards that each is usually idle | Thousands, and a write for each cycle: the cost of `objects` |
| Separate calls in `objects`: 1 W + 1.5 W | The figure falls to 155 ms while the worker gains nothing, and each cycle costs a call more |
| Claim with the completion, but deliver in a second call | The same: only the figure improves |
