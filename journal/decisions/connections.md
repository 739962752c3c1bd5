# Stalls, limits and storms of connections

- Date: 2027-01-08
- Summary: Requests that wait in a paused server's sockets, the limit on connections, and connection storms.

## Requests that wait in a server

A paused server found requests in its sockets, and gave each a fresh timeout. A purge was applied 400 s after its caller had repeated it elsewhere.

| Option | Result |
|---|---|
| Receive timestamps of the kernel | Not built: Netty does not expose them |
| Close all connections after any pause of a second or two | Not built: a long collection would start a reconnect storm just when the server is weakest |
| Deduct the pause from each call's timeout, and close only after 10 s | Chosen. After 10 s, every call without a wait has expired anyway |

Each loop ticks every 100 ms and reads its sockets in between, which bounds the age of unread input. Less than 400 ms is not deducted. The arrival itself must not
move back, because `valid_for_ms` counts from it and would grow. The gateway and the core use one clock reading, or a pause could fall between their two.
A jump of the wall clock counts as a stall too, since the monotonic clock stops during a suspend.

`Exchange` no longer pauses its input, pipelined HTTP requests carry the time at which they could first have been read, and an upload's timeout
counts from its last byte. An HTTP upload whose client has left is abandoned while its last chunks are written.

## The limit

With 20,000 descriptors the limit was 15,000, standby connections kept their permits, and 1,024 more clients locked out `/metrics`. It is now 17,500. A server
cannot tell a new standby connection from a needed one, so any new connection replaces an idle one, first those that never carried a call.
When none is idle, it takes one of 512 excess slots from the oldest occupant, and serves only urgent operations. Standby connections can therefore replace each
other at a full server, every few seconds; only a client can stop that.

### The store's descriptors

The store client could open 8,192 connections, although 17,500 clients leave only 2,500 of 20,000 descriptors. A slow store during a failover could therefore use them up, and
then a peer connection or a credential file could not be opened either.

| Option | Verdict |
|---|---|
| Limit the store to what the clients' maximum leaves | Not built. That is 1,476, or 73 for each of 20 pools, and a pool needs 56 on average at 15,000 requests/s (calculated) |
| Lower the clients' maximum to 10,800 | Not built. Two survivors of three servers must hold 15,000 each |
| **The store borrows the clients' unused permits** | Chosen. It has its 1,476 in any case. It leaves 3% of the permits free, and closes a borrowed connection after its request while half of those are taken |

## Storms

Four processes opened 12,000 connections and sent a ClientHello on each (RSA 2048), against two loops, while one connection renewed every 10 ms. Three storms each:

| Server | Slowest renewal, ms | Storm, s |
|---|---|---|
| Handshakes as they come | 31, 20, 46 | 7.3, 2.5, 2.0 |
| 16 handshakes an iteration | 20, 16, 19 | 6.7, 1.6, 1.6 |
| The same, with a limit of 4,000 | 9, 16, 12 | 7.0, 2.3, 1.6 |

I expected a far larger difference; this generator may be too slow to build a backlog. With the limit of 4,000, one of 29 scrapes of `/metrics`
failed, presumably because 512 newer connections arrived during its handshake.
