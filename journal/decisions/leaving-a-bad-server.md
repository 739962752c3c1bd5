# How clients leave a bad server behind one address

- Date: 2027-01-08
- Summary: How both libraries leave a frozen or unready server behind a load balancer.

## Problem

Both libraries failed over by choosing another endpoint. Behind a load balancer there is one, so they retried on their connection to an unready
server until the call failed. One frozen server stalled Java calls for 12 to 17 s, and killed 5 of 20 `wayline work` jobs. A frozen
process's kernel still accepts connections, so the balancer sent the reconnection there again, and a handshake could take 15 s.

## Java

| Option | Why not |
|---|---|
| A short handshake timeout | It discards half-finished handshakes in a [connection storm](client-failover.md#connection-storms) |
| Several permanent connections to the address | They multiply the connections of 30,000 workers, and may all reach one server |
| Close the connection and reconnect | The next server may be no better, and open calls become unknown |
| While every endpoint is suspect, open candidates beside the present connection | Chosen |

The first candidate that answers its handshake without shedding wins, and the old connection drains. A store outage looks the same to a client, so the interval doubles from 0.25 s to 8 s.
gRPC always took a name's first address; it now shuffles them, which makes a name a random balancer.

In `SingleAddressTest` the first three connections reach the bad server. Before the change, calls failed after their 20 s with a frozen or a failing server, and stayed on a shedding one.

With a name whose first of two addresses accepted connections and never answered, 7ed5091's `wayline lease get` failed after its timeout. The new one succeeded in five of five runs, within 4 s.

## A slow link to the owner

Owner routing chose by ownership alone. A call's latency cannot replace a measurement of the link, because it includes the store and the call's wait. Probing every connection all the
time would cost 9,000 calls a second for 3,000 clients on three servers. So eight consecutive calls above 100 ms trigger a probe, at most one a second. A link is
slow when the lower of its last two probes is 50 ms above twice that of every other link.

The first version compared with the best link, which in an overload condemns most of them. Twelve cold servers at ten times the peak then forwarded 58% of their commands against 20% on 7ed5091, and
carried about 42,000 cycles/s against 77,000 (one run each; that this rule was the cause is inferred). Now at most one link is avoided. The cost is that two equally slow links both stay in use.

One probe a second was too many. After a total crash every call is slow, and one server answered 25,885 probes from 1,000 connections in 35 s, 8% of its calls. The
interval now doubles to 16 s, which gives 5 probes in 35 s; only the confirmation of a slow sample still follows after 1 s.

## Python

HTTP/1.1 has no handshake, and attempt timeouts double so that a slow server can finish. With one frozen server of three behind a balancer, each new connection
reaches it with probability 1/3, and three attempts take 3 + 6 + 12 s, more than the 20 s that a default lease has left. One in nine of that server's clients would lose its lease.

So for a minute after a failure, a new connection is probed with `GET /v1/time` before it carries a call. The probe needs no store, so the first two get an eighth of the
connect timeout. Five connections are tried, which leaves 1 in 243 for each attempt. After four consecutive refusals only every eighth reconnects, so a store outage does not cost a TLS handshake for each retry.

## Handshakes at a cold start

A client whose handshake was overdue after 1.5 s connected to the next endpoint too, so 30,000 clients of three cold servers could make 90,000 TLS handshakes. That was inferred
from servers and generators running out of files, not counted. While a client has no ready connection, a third handshake now waits 4 to 8 s for the open ones, and after a total crash a
second waits 2 to 4 s. A new client's second handshake does not wait, because every CLI command would otherwise pay for one frozen server.
