# The stall of the HTTP fleet

## Problem

With 30,000 HTTP clients, `packed` kept the rate of 8,000 cycles/s, but every run had one stall of about 15 s, in which the servers and the generators were
both saturated. The wait p99 was 3.1 s against a limit of 1 s. The suspects were JSON, renewals that open a second socket, and the generators' collections.

## Finding the cause

A profile of a stall shows its effects too, so I counted the machine's accepted connections (`PassiveOpens` in `/proc/net/snmp`) beside the timeline. afeb95f, three servers of 4 cores:

| Seconds after the clients' first call | Accepted a second | Wait p50, ms | Server cores | Generator cores |
|--:|--:|--:|--:|--:|
| 42 | 123 | 257 | 8.2 | 10.0 |
| 43 | 128 | 248 | 8.0 | 10.4 |
| 44 | **4,451** | 260 | 7.9 | 11.3 |
| 45 | 5,809 | 325 | 12 | 13.2 |
| 47 | 3,812 | 921 | 12 | 16.6 |
| 50 | 3,710 | 1,562 | 12 | 17.3 |

The connections came **before** the latency, so slow completions did not start the stall. Handshakes took 30% of a server's profile across its start.

The bench sends HTTP requests through the Java library. That library refreshes its sample of the cluster time after 45 s, beside the call that notices the age.
On gRPC both share a frame. On HTTP/1.1 the refresh took a second socket, and all 30,000 clients had started within two seconds: 30,000 RSA handshakes, on
top of the peak. Once completions were slow, renewals overlapped them and opened further sockets.

**So the bench was at fault.** No real HTTP client behaves like that. The Python library reads the time before the call, on the same socket.

## Changes

| Change | Why it is not kinder than real workers |
|---|---|
| The bench's HTTP transport sends the time request first, and the call after its response | That is Python's order. The extra round trip counts toward the wait, and comes every 30 to 45 s where Python's comes every 60 s |
| Each Java client draws its refresh age from 30 to 45 s | A change of the library. A gRPC fleet sent 30,000 time requests within 3 s too |
