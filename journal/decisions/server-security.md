# Authentication and authorization

- Date: 2027-01-08
- Summary: Authentication and authorization happen in one place for all transports.

## Problem

Teams share a cluster. There are 21 operations and three ways to call each, and a peer call bypasses every check. Any path that
is forgotten is open. These decisions come from reasoning and tests, not from timings.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where to authorize | In each transport: three copies | In `Gateway`, on the common `Request`. The test enumerates the protobuf descriptor, so an operation without a rule fails it. |
| How peers authenticate | A bearer token: the member list can be stale, and would send it to whatever now has that address. A certificate: clients have certificates from the same issuer. | A mutual HMAC challenge, for one more round trip on each connection |
| Missing client certificate | Failing the handshake: readiness probes have no certificate, and users get an opaque alert | The handshake succeeds, and requests get `UNAUTHENTICATED` |
| A task's key | Checking it at dequeue: the key is acquired by then, and hiding the task would use up its attempts | The producer needs the key, and delegates it to the queue's consumers |
| Listing queues | Filtering a page: its token can still reveal a hidden name | Pages are followed until one ends at a visible name |
| Other web origins | Requiring a JSON content type, to force a preflight: it breaks plain `curl -d` | `Origin`, `Sec-Fetch-Site`, and `Host` on an unauthenticated loopback server. Chromium's cross-origin purge got 403. |
| Unknown route | 404 `NOT_FOUND`: a script with a mistyped path would read it as "no checkpoint", and start over | 400 |

## Where secrets could have leaked

Libraries quote their input. A TLS error can dump a plain-text request, Netty's header errors can quote the line, Gson's errors
have a JSON path, and gRPC's debug log has headers. None of those texts is passed on.

## Testing the server's side of the handshake

A real peer with the wrong secret stops when it sees the server's proof. That test would pass even if the server checked
nothing, so another uses a raw socket, and returns the server's own proof to it.

## Left open

Files are not reloaded, and a server has one peer secret, so its rotation splits the cluster until the restart ends. Without
TLS, the handshake does not protect the frames that follow it.
