# Only one side of a network partition serves

- Date: 2027-01-10
- Summary: The clocks object lists the serving addresses. A server without their quorum ends no lease, and stops once it sees another side run. This replaces six classes that negotiated expiries through the store.

## Problem

Servers that reached the store but not each other all served. They reported blocked renewals through the store, and paused their writes for each other. That rested on reads: with a lag of 8 s,
two real servers fenced 10 and 8 of 16 healthy holders, in `objects` and `packed`. Both sides also lost CASes for as long as the split lasted. About ten entries in `bugs/leases/` are point fixes to that design.

## Options

| Option | Result |
|---|---|
| Another point fix | Not built. No read can prove that the other side has no blocked renewal |
| A server without a majority stops at once | Not built. The survivor of two servers would refuse calls for seconds, as would the first one after a total crash, and lost heartbeats would stop every server |
| Each side detects the other by a CAS on its own last write, without reads | Not built. After a takeover, both sides can have the majority of their own lists, and only a read settles that |
| List process IDs | Not built. After a total crash no process would be listed, and relays report addresses |
| **A server without the quorum serves but ends no lease, until it has evidence of another side** | Chosen (968909b8, "Let only one side of a network partition serve") |

Two owners are safe, and harm a holder only through an expiry. So only expiries wait for the list, and the 2 s of a takeover pass within the 3 s of grace that a lost peer brings anyway.

## What failed on the way

| Version | Failure | Fix |
|---|---|---|
| The writer drops each lost peer at once | The isolated server noticed its losses one by one. It kept the majority of each shorter list, and won the tie of the last two | A write needs a quorum of peers that have answered since the last loss |
| Those peers' lists of owners count too | Two of five servers vouched for each other's outdated lists, and won | A relayed server counts only once it has a route. No server offers a route to a peer that has been silent for 0.8 s |
| Every write is a CAS | A writer in the minority writes once more before it notices. With lagging reads the majority cannot learn that tag (the planted bug `side-needs-fresh-read`) | The write that drops a server, within 2 s of the last full contact, has no precondition. Nobody can have taken over by then |

By reasoning, the survivor of a crash can miss the last tag too. So a lost CAS excludes nobody while the missing servers refuse connections.

## Results

`workloads/split-server.json` with 5% of the keys preloaded, `--duration 55 --ramp 15 --server-cores 4 --connections 30000 --secure --enqueue-batch 1000`, on a quiet machine of 32 cores. One of three servers is split off for 30 s.
The commit and its parent ran alternately, twice in `objects` and once in `packed`. No run had a violation.

| Layout | Design | Cycles/s of 8,000 | Wait p99, s | Recovery, s | Lapsed leases | Interrupted jobs |
|---|---|--:|--:|--:|--:|--:|
| `packed` | Both sides | 6,550 | 18.1 | None | 79 | 0 |
| `packed` | One side | 7,995 | 3.8 | 9.5 | 0 | 0 |
| `objects` | Both sides | 5,444; 5,095 | 20.5; 20.9 | None | 0; 0 | 0; 0 |
| `objects` | One side | 7,215; 6,556 | 8.1; 11.7 | None | 0; 37 | 0; **20** |

A split is now the loss of a server, and two servers could not carry `objects` at that commit. The run with interrupted jobs had 1.1% of steal time; [its likely cause](input-progress.md#handshakes) was fixed afterwards.
With reads that lag by 8 s, the two real servers above fenced none of 16 holders in either layout.

| On the virtual clock | Both sides | One side |
|---|---|---|
| A holder, while reads lag by 8 s | Fenced | Keeps its lease |
| A dead holder's key, while reads lag by 15 s | Over 10 s late | 0.3 and 0.6 s late; up to 2.7 s with other random sequences |
| A renewal in a contended root | Over 800 ms | Under 800 ms |
| A late renewal, while a new server's connections are refused | Lost | Kept |

The commit removes 1,049 lines of Java from `core` and adds 606. Seeds 1,000 to 2,199 passed. Half of the seeds hide the list, so that they still explore two owners.

## What got worse

- A holder that knows only the excluded side loses its lease.
- Below feature level 4 no list is stored, because 0.4.0 overwrites `clocks`. At first both sides served there. A server without any peer now stops when it reads a version whose cluster time is after its loss of the quorum.
  With a peer it could not tell whose version that was, until I noticed that the first clock reading is the writer's own, in 0.4.0 too. Now a minority of any size stops.
  It also ignores its own side's versions, or the second server would never take over after the first. A server of 0.4.0 never stops, and by reasoning, two sides without a majority can take over at once.
- A server without the quorum cannot tell lagging reads from a running writer. If the stopped servers' hosts are down, or its own address is new, it can refuse calls for the lag and 4 s more.
- A new server whose reads find no `clocks` at all took the bucket for empty, and served. That fenced holders before too. Its failed creation of the object now excludes it.
- If only the serving side's writes take 900 ms, a dead holder's key is free 7.8 to 9.2 s late, because the fast minority no longer ends the lease. Without a partition such writes give 5.7 to 7.8 s, so most of it is the expiry rule's.
