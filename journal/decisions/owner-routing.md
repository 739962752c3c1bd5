# Clients that call the owner

- Date: 2027-01-08
- Summary: Busy clients compute a root's owner and call it directly, and busy consumers follow a hint.

## Problem

A client sent every call to one server, which forwarded all but one in N of them. A forward costs two more encodings and decodings,
and packets on both servers.

## Options

| Option | Result |
|---|---|
| An owner hint in each response | Not built. It cannot route the first call on a key, and most tasks' keys are new to their client. |
| The placement function in the client | Built for the keys of `objects`, and removed when placement began to follow the servers' health |
| The servers' slot table | Chosen: 64 or 512 bytes and a number for each server, and it covers both layouts |

## Details that matter

- **Servers are named by an ID, not an address.** Each connection asks its server for it. The client needs no relation between its
  endpoints and the advertised addresses, and is never told to connect anywhere.
- **No call waits for routing.** Without a ready, healthy connection to the owner, the call goes where it went before. So does every retry.
- **Only the preferred server's table counts.** A server that is cut off may believe that it owns everything.
- **Only a busy client routes,** one with at least as many open calls as endpoints. Otherwise 30,000 single workers would each open a
  socket to every server. The Python client has a socket for each open call already, which routing would multiply, so it only [follows hints](#hints-for-consumers).
- **Receipts are opaque,** so the client records each one's slot at its delivery. The first version never did, and only a test that counts
  the forwards of real servers noticed.

## Result

Three servers, `packed`, a queue of 64 partitions, the instant store; one client with 64 producers and 128 workers. A task is an enqueue, a
state write and a completion. Four alternating pairs of 8 s:

| | Forwards a task | Server CPU a task, ms |
|---|---|---|
| With routing | 0.30, 0.33, 0.30, 0.22 | 6.17, 3.47, 2.71, 2.31 |
| Without | 3.44, 3.49, 3.42, 3.45 | 4.11, 3.35, 2.90, 2.54 |

The servers were still compiling, and the machine's 32 cores had a load average of 60 to 90, so these CPU figures prove nothing.

## Hints for consumers

Half of the fleet's 1.35 forwards a cycle were the dequeues and acks of its 1,500 consumers. Each has one call open, so none routed, and Python never did.

| Option | Result |
|---|---|
| The table for any client with a high call rate | [Reverted](fewer-calls.md): each consumer connected to every server |
| The table in Python | Not built. It repeats the servers' hashing in a third place, and changes with the shard count |
| **An `owner_hint` in a dequeue's result** | Chosen. A consumer stays at one partition, so the first option's weakness does not apply. It adds one connection, and closes it after 10 s without use |

- **Only a consumer with about one delivery a second follows it.** A handshake costs a server as much as 20 or more forwards. The fleet's workers have 0.3 a second, and [come to their own server](partition-locality.md) instead.
- **The hint has IDs.** A client first takes each endpoint for the advertised address. If none matches, it tries the endpoints in turn, whose hints name them.
- **A routed poll over HTTP lasts 1 s.** All consumers of a partition now wait on one server, and HTTP shows a frozen server only by a timeout. The bench's HTTP clients do the same.
  So a frozen owner should stop a Python consumer for up to 4 s; that was not measured.

| Forwards a cycle, one run each | Without | With |
|---|--:|--:|
| The fleet over HTTP, `packed` | 1.23 | 0.43 |
| `objects`: a third of the fleet at 0.4.0, and now 0.4 of it over HTTP | 1.35 | 0.26 |

The gain in CPU time was not isolated. Workers of a backlog still keep a partition on any server: 0.85 forwards a cycle remained in runs that were draining one.
