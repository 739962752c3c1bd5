# A server without file descriptors fences healthy holders

- Date: 2027-01-09

A model checked on real processes what the [connection limit](../../measurements/fleet-http.md) does to holders.

**Test.** `descriptor_limit_fences_holder.py` starts one server (`objects`) with `ulimit -n 512`. For 12 s, 2,000 HTTP clients send long polls, and reconnect a second after each ends.
Ten holders renew leases of 5 s at a third of the TTL, each time on a new connection. All ten were fenced, and the server logged "Too many open files" 14 times.
With `--control`, the limit is 4,096, and none was fenced. All runs were on two cores of a busy machine.

An earlier run had the same limit and pollers that kept their connections:

| Client | Result |
|---|---|
| HTTP holder with a new connection for each renewal | One renewal took 7.3 s, and was answered with status 409 |
| HTTP holder with one open connection | Kept its lease; the slowest renewal took 1.5 s |
| `wayline lease run`, started before the load | Kept running |
| An acquisition after the pollers had closed | Succeeded in 3.4 s |

**Cause.** `accept` fails, and Netty then stops accepting for a second, so a renewal waits in the kernel's backlog behind the pollers.
At this limit, `ConnectionLimit` admits 128 connections and `ConnectionManager` 512 excess ones, which together exceed it.

**Fix (2027-01-10).** The excess connections are an eighth of the limit, and at most 512. That bounds nothing by itself, because one read accepted the whole backlog before any loop had counted it.
So a full server accepts only while fewer than half that many connections are still unread (`AcceptFilter`). After 1 s of that it empties the backlog by refusals, since the backlog hides a request's age.
An excess connection cannot be replaced before its loop has polled it, and one with an open call is replaced last. The case then passed.

**A wrong first version** let an unread connection be replaced, and relied on the pacing. The accepting loop gives connections to itself without polling, so its share overflowed, and `ConnectionTest` failed on a busy machine.

**Not established.** One run with a limit of 1,024 gave no result for its holders, because the script hung. Several servers, TLS and gRPC pollers were not tried.
