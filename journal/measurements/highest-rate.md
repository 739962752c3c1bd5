# The highest rate of `packed`, and what limits it

- Date: 2027-01-10
- Summary: Three servers of 2 cores carry 14,700 cycles/s within the limits, against an aim of 20,000. With the fleet's 30,000 TLS connections they fail at 11,200. Batched PostgreSQL is still faster.

These are fixed rates with shortened windows, and not searches. Each row is one run on an otherwise idle machine of 32 virtual cores (AMD EPYC), with `--layout packed --audit-fraction 0.02`. No run had a violation.

## Three servers of 2 cores

`peak.json --server-cores 2 --rate-factor F`, with a ramp of 25 to 35 s, 40 to 45 s of warm-up, and 24 to 30 s of measurement. The fleet adds `--connections 30000 --secure --enqueue-batch 1000`.

| Build | Clients | Offered | Cycles/s | Meets the limits | Wait p99, ms | CPU ms a cycle |
|---|---|--:|--:|---|--:|--:|
| 27bebc016 | 3,000 connections | 12,000 | 11,985 | Yes | 362 | 0.33 |
| | | 16,000 | 15,395 | No | 3,901 | 0.38 |
| With [the longer tail](../decisions/log-tail.md) | | 14,800 | 14,749; 14,598 | Yes, twice | 477; 811 | 0.31; 0.33 |
| 27bebc016 | The fleet | 12,000 | 7,994 | No; 36 failed calls | 12,018 | 0.73 |
| With that tail and [fewer connections](../decisions/lasting-concurrency.md) | | 11,200 | 8,622 | No | 16,400 | 0.65 |

With the longer tail, the servers used 4.6 and 4.8 of their 6 cores. No higher rate was tried with it. Near saturation, the p99 is the wait for admission and the longer commits of a lagging loop.

### The fleet's collapse

I expected the client's fix to end it, and it did not. In the last run, the servers had 31,000 to 35,000 sockets for the first minute, and carried up to 10,900 cycles/s, but the compilers still ran for 0.7 to 1.3 s a second.
They never cleared the backlog of the ramp. Then their weights fell, clients opened 21,000 connections within 10 s, and the rate halved. That build lacked "Keep a server's roots when an endpoint or a short delay slows it".

One profile of 20 s late in that run had 7% in writing the answers to pings, without reading them, 8% in TLS handshakes, 7% in compilers and 7% in the collector.
A Java client pings every 750 ms while a call is slow, so 30,000 slow clients can send more pings than calls. Lengthening that interval with the call's age is the next step. It was not built, because it delays failovers, and those could not be timed again.

## PostgreSQL on the same 4 cores

| System | Command | Cycles/s | CPU ms a cycle |
|---|---|---|---|
| `postgres` | `SERVER_CPUS=0-3 WORKERS=32,64 testing/competitors/run.sh postgres` | 6,369; 6,476; 7,211 | 0.50 to 0.57 |
| `postgres-batched` | The same, with `WORKERS=16,32` | 32,462; 33,698; 34,098 | 0.11 |
| `packed` at 27bebc016, batched | `peer.json --find-max --expected-factor 3 --warmup 10 --duration 15 --durable-store --shared-cores 4 --servers 1 --server-cores 4 --server-heap-mib 20000 --enqueue-batch 100 --task-batch 100` | 26,765 | 0.105, and 0.037 in the store |

That is 0.78 of `postgres-batched`, and the aim of twice its rate is missed. It would allow 0.06 ms for the server and its store together.

## The profile

Three profiles on a busy machine (a smaller fleet, one server with single calls, and one with batches) were flat. In the two without batches, `send` took 8 to 9%, the compilers 5 to 11%, SHA-256 2%, and the status that the bench asks for each second 1.3%.
The collector took 3% on the fleet, and 13% on the busier single server, where it had seven threads.

Encoding deltas in place, chunks without a copy and shorter receipts were each estimated at about 1% or less from those profiles. That is below what a run can show, so none was built.
