# One object for each message, against batched items

- Date: 2027-01-08
- Summary: Batched items replace one object for each message; the figures of both.

## The baseline

The baseline is commit 37d97f7, tag `baseline-1`. Each message is created, claimed and acknowledged by CAS on its own object, and a partition is
only an index of those objects, changed by CAS.

It was not the first version. The arithmetic (three writes a message, 144,000 writes/s at peak, against a store limit of 56,000) already ruled
it out, so the batched form was written first. The baseline was then made from it by a small change, which gives both the same committer, transports and
JVM flags. It reuses the task path: a message's object is a key whose value is the body and whose lease is the claim. It skips the read before a
creation, and its claim overlaps the index's commit. It serves `--api steps` in the `objects` layout, and passes `smoke.json`; the test suite was not run on it.

## Figures

`peak.json`, three servers of 4 cores, no violations. The batched form is commit 76a128d.

| Design | API | Scale | Wait p50 / p99, ms | Store requests a cycle | CPU, ms a cycle | $ per million cycles |
|---|---|--:|---|--:|--:|--:|
| One object a message | steps | 0.25 | 592 / 883, 584 / 868, 581 / 855 | 20.4 | 3.5 | 97 |
| One object a message | steps | 0.35 | 600 / 905 | 20.2 | 2.9 | 96 |
| Items, `objects` | steps | 1 | 619 / 895 | 4.6 | 1.2 | 18.58 |
| Inline, `packed` | steps | 1 | 579 / 841 | 0.46 | 0.9 | 1.28 |
| Items, `objects` | tasks | 1 | 177 / 389, 181 / 409, 177 / 391 | 3.5 | 0.9 | 13.03 |
| Inline, `packed` | tasks | 1 | 219 / 449, 219 / 439, 221 / 443 | 0.48 | 0.75 | 1.34 |

The highest scale at which the baseline was run is **0.35** (2,800 cycles/s), and its backlogs were flat. It then writes about 54,000 times a second, 96% of the
store's limit, with its servers at 68% CPU. So **the store's write limit is its bottleneck**, at a scale of about 0.36 (calculated).

I expected batching to shorten the wait. It does not: with separate calls, a cycle waits for the same number of writes in a row either way. Batching
buys throughput and cost, and tasks buy the wait.
