# One tenant's flood, and the other tenants

- Date: 2027-01-08
- Summary: Keeping one tenant's flood of enqueues from delaying the others.

## Problem

On the virtual clock, [a flood delays nobody](../measurements/fairness.md). Real servers disagree. In `workloads/tenant-flood`, one tenant runs 1,000 cycles/s, and another
suddenly sends 120,000 single enqueues/s to a new queue. The target is that the first tenant's p99 at most doubles, with no view change.

| Commit | Layout | Wait p99 before, ms | In the worst second | The flood |
|---|---|--:|--:|---|
| afeb95f | `objects` | 305 | 1,150, and above twice for 5 s | Within the limits after 10 s |
| d28eecb, 5 to 9% steal time | `objects` | 310 | 1,621 | Delivery p99 12.5 s |
| | `packed` | 215 | 834 | Caught up after about 15 s |

Admission was fair. The first tenant lost its time elsewhere:

| Cause | Count |
|---|---|
| Waiting requests survive young collections | About 150,000 in each server; pauses of 200 to 260 ms |
| A call waits for one slice at each hop | Slices of 20 ms |
| The flood's code is compiled | About 3 cores for 5 s |
| Enqueues with an old partition count are refused, and then back off | 50,000 to 100,000 a second |
| A saturated server limited its share of the roots | View changes, in d28eecb only |

## Changes

- **The Java client has a window for each queue's enqueues** (`EnqueueWindows`). Excess calls wait in the flooding process, and lengthen only its pauses. A fixed window would limit a single producer to its
  size divided by the store's latency, so the size follows the latency (`ConcurrencyLimit`). Refusing the excess in the server was rejected: the target also forbids failed calls, and each retry costs CPU time.
- **Slices are a fifth as long while one tenant floods** (`FloodDetector`). Slices that are always short [cost goodput in a general overload](admission-queue.md).
- **An enqueue that learns a higher partition count is retried after 20 ms.**

Half the load, on servers of 2 cores in `packed`, with the generators on a second machine. One run each; the wait p99 before the flood is about 220 ms.

| Version | Mean of the first 15 seconds' p99, ms | Worst second | Changes of a share |
|---|--:|--:|--:|
| No window | 916 | 2,087 | 5 |
| The window | 526 | 1,146 | 0 |
| The window, and slices of 4 ms | 422 | 579 | 0 |

The price is that the flood itself caught up after about 17 s in place of 15. A flood over HTTP or from Python has no window: only its connections or threads, and `RequestMemory`, bound it.

## Result at full size

One run each of fce5d66, with under 2% steal time. The flood was within the limits after 10 s, so that price did not appear here.

| Layout | Wait p99 before, ms | In the flood's first seven full seconds |
|---|--:|---|
| `objects` | 299 | 411, 379, 452, 414, 390, 371, 344 |
| `packed` | 222 | 531, 734, 443, 571, 401, 388, 319 |

`packed` still misses for three seconds. Its longest pause was 104 ms, so collections no longer explain that; compilation on saturated cores probably does, but I did not profile this run.
After those seconds, one server also swapped slots between its own loops.
