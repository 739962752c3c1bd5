# A survivor inherits more than its heap

- Date: 2027-01-08
- Summary: A survivor that inherits more roots than its heap holds loads them in turn.

## Problem

[The memory budget](full-server.md) bounds the work that a server admits. It loaded the roots of lost servers whatever their size, so the only survivor of several full
servers ran out of memory, and so did a cluster that restarted with smaller heaps. Each restart then loaded the same roots.

## Options

| Option | Verdict |
|---|---|
| Page leases and deliveries like other rows | Rejected. Expiry, the waiters and a partition's counts all assume that they are in memory, and every renewal would pay for a rare case |
| The survivor takes fewer slots | Rejected. No other server could take them, and a slot's size is unknown until it is loaded |
| Estimate a root's memory from its layers, and reserve that | Rejected by calculation. Replaced rows make the estimate too high by an unbounded factor while merges lag, and only a loaded root is merged, so it might never load. A batch of 100 deliveries is one row, which makes it too low |
| **Check the real usage before each page of a load, and once after it** | Chosen. A refused root remembers how far it got, and is read again only when that much is free |

The limit is 2.25 budgets, or 56% of the heap; the cache has another 25%. Rows and records that are being read share a further quarter of a budget.

## Progress

Refusing alone can deadlock. A partition's tasks end only through their keys, and those could be the roots that do not fit. Leases that are renewed for ever also free nothing.

- Keys' own roots and the catalog have a higher limit. A held key's root now leaves memory between calls, so in `objects` any number of leases costs a read for each renewal, and no wait.
- A shard or partition that has been loaded through 32 s of a shortage is unloaded, and waits behind the others. Unloading is the path of a lost CAS, so it adds no case to the safety argument.
- A wait counts as a stalled load, so the root's leases do not expire for it.

Two first versions each left calls refused for 120 s in `InheritedRootsTest`:

| Wrong guess | What happened | Change |
|---|---|---|
| Waiting roots that poll at random are served fairly enough | With a third of the shards loaded at a time, some missed three turns | The waiters are first in, first out, and keep their position if a load is refused halfway |
| A key with an undelivered task result can stay loaded | Completed tasks' keys can fill the memory that their waiting partition needs to accept the results | In a shortage those keys leave too, and a key's call waits for memory instead of failing. The two were tested together |

## Evidence

`InheritedRootsTest` gives one server with a limit of 2.5 MiB, and 3.5 MiB for keys, over 5.6 MiB of leases, deliveries or tasks. Without the limit all eight cases fail, at 4.6 to 10.4 MB.

`wayline bench-capacity --servers 10 --server-heap-mib 256` fills ten real servers, kills nine, and ends every grant. One run each, on one 8-core virtual machine:

| Granted | Layout | Without the limit | With it |
|---|---|---|---|
| About 650,000 deliveries | `packed` | `OutOfMemoryError` | All acknowledged after 21 s |
| 657,000 leases | `packed` | Not run | All released after 68 s |
| 117,000 leases | `objects` | Not run | All released after 9 s |

In each, 32 other leases of the default TTL were renewed throughout, and none was lost.

## The price

The limit is on estimates, and assumes a full cache. Without it, the survivor of six servers held 392,000 `packed` leases, or 3.9 budgets, and released them in under 30 s. With it, the survivor refused roots at 160 MB of a 256 MiB heap.

That run also showed what a client with a fixed number of threads sees. All 2,000 threads of the benchmark soon waited for refused shards, so the loaded ones hardly drained, and I stopped it after over two minutes.
The benchmark now retries refused grants later, as independent holders would.
