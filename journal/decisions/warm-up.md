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

