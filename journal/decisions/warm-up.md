# Warming up before joining

- Date: 2027-01-10
- Summary: A server that joins a busy cluster compiles its code on a private cluster in memory, is ready only at its full weight, and leaves gradually.

## Problem

A server passed `/readyz` at an eighth of its weight, 3 s after its start, with 25 CPU seconds of compilation ahead. A rolling restart then stopped the next server, and left the load on one warm and one cold server.

## Design

| Question | Choice | Rejected |
|---|---|---|
| When | After the first heartbeats, as an owner of weight 0. Only they show whether the cluster is busy, and later whether it needs the server | Before binding the port: it could not tell a total crash from a rolling restart |
| Where the store and clients run | In the process, as about 700 lines on one thread | Child processes, as in the prototype: two more JVMs in the server's memory limit. The client library and the simulator in the process: their own code would have to be compiled too |
| Which transports | The real ones: TLS with the server's certificate, gRPC, HTTP, peer links and the S3 adapter | An `ObjectStore` in memory. Code that inlined it would be discarded at the first real request. For the same reason the private servers get the launcher's wrappers |
| Takeovers | One of three private servers is killed, because the survivors of a real kill spend 5 to 6 CPU seconds on compiling again | |
| The end | The compilers work under 0.3 s in a second, or 15 s have passed | |

Without the recorded cache, the compilers worked for 24 s of a 15 s warm-up, which ran 14,000 to 20,000 cycles. Their time in each second fell from 2.6 s to 0.3 s in `packed`, and to 1.2 s in `objects`. The first 2.5 s are the private servers' start.

**A wrong guess:** that saturated peers have a median delay of 150 ms. Two servers at a wait p99 of 10 s never showed that for 2 s, so the warm-up ran to its end while they needed it. The rule is now a mean of 50 ms.

## Measurements

`rolling-restart.json` with 30,000 TLS connections and a smaller preload, one run each. The full-size runs had a quiet machine, but in `packed` their generators were saturated, so they are for diagnosis.
The window is longer than the workload's, because each restart now takes about 33 s, and the workload's 75 s cover only two.

| Build | Layout and size | Wait p99, s | Interrupted jobs | Notes |
|---|---|--:|--:|---|
| Before (52d92844, "Count delayed tasks behind a conversion as delayed") | `packed`, full | Tasks never served | 5,995 | 6,883 cycles/s; it collapsed at the second stop |
| Warm-up and readiness | `packed`, full | 7.0 | 0 | 7,973 cycles/s. The first stop peaked at 1.4 s, and the second at 8.7 s |
| The same | `objects`, full | 13.8 | 0 | 6,303 cycles/s. Before any restart it used all 12 cores, at a wait p99 of 2.3 to 3.4 s |
| With the gradual departure, and a cheaper data path | `packed`, 55% on 3 cores a server, on a busy machine | 1.07 | 0 | The three stops peaked at 1.5, 1.1 and 2.0 s |

The runs differ in more than one change, so they do not give the separate gains of the warm-up, of the later readiness or of the gradual departure. `--warm-up-timeout=0s` would separate the first two.
At that time the fleet took 7 cores in `packed` and all 12 in `objects`, and a restart leaves 8. No order of restarts can make up for that in `objects`.

## Steps that were too short

The first version raised a warm server's weight every 0.8 s, and lowered a stopping one's every 0.5 s. A table is published only after a stable second, so each step started from the old table, and moved slots
again that the previous step had moved. All runs above have this defect. Moves of 64 slots, among three servers of 4 loops:

| | At once | In eighths, from one table | In eighths, each from the last table |
|---|--:|--:|--:|
| Joining | 24 | 98 | 31 |
| Leaving | 22 | 52 | 27 |

Steps now last 1.6 s, and are larger.
