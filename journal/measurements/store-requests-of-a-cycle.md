# The store requests of a cycle in `objects`

- Date: 2027-01-10
- Summary: A cycle makes 3.6 requests, and only 0.06 are waste. The store's side has no large item left that a server controls, and the cycle stays at 0.88 ms.

## Requests by kind

`run model --rate 2000 --cores 1 --enqueue-batch 250 --slowdown 0.7`, with a counter in `StoreRequest`; the second 20,000 cycles of one seed.
The whole fleet shares partitions' commits among more cycles, and makes 3.5.

| Requests | A cycle | Avoidable? |
|---|--:|---|
| Reads of a key | 1.01 | Only by guessing that the key is new. A wrong guess costs a write, whose price is that of 12 reads |
| Acquisitions and completions | 2.01 | No |
| Renewals | 0.12 | No: a lease is durable |
| Commits of partitions | 0.22 | For latency; see [pacing](../decisions/batch-pacing.md) |
| Items and segments | 0.08 | No |
| Rollback checks | 0.10 | For latency. Each already serves about 20 requests |
| Hedges, and commits that prove an unknown outcome | 0.09 | The hedges that lose are up to 0.06 |

On real servers, 0.7 to 0.9% of the requests were hedges that lost, and 0.5% hedges that won. Hedging at the 99th percentile would save about 0.1% of the CPU time (calculated), and was not built.

## A new key

With store requests of 1 s, on the virtual clock:

| Acquisitions | Fastest / median / slowest, s |
|---|---|
| One at a time, with pauses of 0 to 5 s | 3.1 / 3.2 / 4.6 |
| 50 a second | 3.2 / 3.8 / 5.8 |

The floor is three requests in a row, not two: the read, the commit, and a rollback check that starts after the commit's answer.
Without that check, a stale read's precondition holds again if the store goes back during the commit.
By the code, the rest is the wait for a check's turn: one write check runs at a time, and four reads while reads are slow. Those limits keep an outage from queueing checks, so they stay.

## CPU time

A profile of the saturated fleet on a virtual machine of 32 cores, with 6 to 9% of steal time.

| Part | Share, % | What was done |
|---|--:|---|
| `send` and `writev` to the store | 10 | See below |
| New connections and their handshakes | 4 | [14% fewer](../decisions/s3-client.md#connections-that-expire-between-bursts). Sessions were already resumed |
| Encrypting requests, with Netty's handler | 3 | |
| Encoding roots, those of partitions included | 2.8 | |
| Loading roots, with the first call on them | 2.3 | One stream less, 0.15 |
| Signing | 1.4 | |
| CRC32C | 1.1 | |
| Evicting keys | 0.7 | |
| Parsing responses | 0.5 | |

A small request is already one `send`. A cycle allocates 168 KB, of which the heads of store requests and responses are 4.

**Over half of a `send` is the wake-up of its receiver.** On such a machine, 1,500 bytes over loopback took the sender 21, 25 and 26 µs if the receiver slept on another core, and 8, 12 and 8 µs if it polled.
The benchmark's stores sleep between requests, so a server pays for that 3.6 times a cycle. A network card was not measured.

## What stands in the way

Six runs of the whole fleet that kept its surplus connections took 0.86 to 0.91 ms a cycle.
The aim of 0.60 needs a third less, which is more than the whole table above. The layout fixes three requests a cycle, and S3 fixes a handshake for 100 requests.
