# The S3 client

- Date: 2027-01-08
- Summary: Why Wayline has its own S3 client, with its CPU time against the AWS SDK's.

## Problem

At peak a 4-core server sends about 10,000 store requests a second, and each takes about 60 ms. Every
100 µs of CPU for a request is therefore one of the four cores. The client must also never resend: a
hidden retry of an applied conditional write returns 412, which turns "unknown" into a false "lost".

## Method

`ClientBenchmark` (in commits 7c6f78e and f570a38, with the SDK variant; removed afterwards) keeps 600
requests in flight on four event loops, two conditional PUTs for each GET. A stub in another process
answers after 30 to 90 ms, which gives about 9,900 requests/s. The figure is the client process's CPU
time (user, kernel, GC and JIT) over 6 s, after 20 s of warm-up. Variants ran alternately, three times
each, pinned to 4 cores of a shared 32-core virtual machine whose load average was 12 to 20. No request
failed. Runs are listed in order. Identical runs differ by up to 35%, so small gaps are ties.

The SDK variant is `S3AsyncClient` on Netty with epoll, tuned: no retries, checksums only when required,
no chunked encoding, no `Expect: 100-continue`, and completions on the event loop.

## Small requests: 4 KiB, plain HTTP

Each row adds one change to the row above.

| Variant | Commit | µs for each request | KiB allocated |
|---|---|---|---|
| The SDK's client | 7c6f78e | 290, 269, 254 | 65 |
| Netty on the caller's loop, with the SDK's signer | 7c6f78e | 103, 77, 76 | 20.5 |
| Our own signer | | 78, 66, 71 | 11.7 |
| CRC32C on the rope's arrays | f570a38 | 70, 66, 66 | 8.9 |

At 10,000 requests/s that is 0.7 cores instead of 2.7.

- **The signer.** The guess was that it would dominate. It did not: system calls were 58% of the
  profile and the SDK's signer 17.5% (16 µs), though that was the largest item in user space. Ours
  derives the key once a second and takes 9% (7.5 µs). It is 100 lines against 60 for calling the SDK's
  signer, which also had to be told that every endpoint is HTTPS to leave the payload unsigned. We kept
  ours. `RequestSignerTest` compares 4,000 signatures with the SDK's, and SeaweedFS and MinIO verify
  them. The SDK still supplies credentials and the region.
- **The checksum.** `CRC32C.update` copies a read-only heap buffer into a temporary array, and those are
  the only buffers that a `ByteString` hands out. `UnsafeByteOperations.unsafeWriteTo` exposes the
  arrays. The allocation fell by 2.8 KiB; the CPU gain is within the noise.
- **The roofline.** HTTP/1.1 has one request on a connection, so each costs a send, a receive and, at
  this rate, a wake-up. Those system calls are now 70% of the profile: `sendto` 39% (on loopback it
  includes the receiver's TCP path), `epoll_pwait2` 26% and `recvfrom` 3.5%. Response parsing is 4%.
  Removing all remaining user time would gain at most 30%, so we stopped. Further gains must come from
  sending fewer requests.

## Large requests: 4 MiB ropes, 8 in flight

| Variant | ms for each request | MiB allocated |
|---|---|---|
| The SDK's client | 9.7, 9.3, 9.5 | 7.2 |
| Ours, with CRC32C on read-only buffers | 6.5, 4.9, 4.2 | 1.4 to 1.5 |
| Ours, with CRC32C on the rope's arrays | 4.8, 4.4, 4.4 | 1.1 to 1.4 |

The allocation is the GET bodies themselves, a third of 4 MiB. A body is copied once in each direction,
between the heap and a direct buffer. An upload goes out in 256 KiB slices, one event-loop task each, so
a 50 MB body holds neither 50 MB of direct memory nor the loop. In the profile, system calls are 44%, the
copy of uploads 7% and the checksum 6%. The JIT compiler was still 26%, so these figures overstate the
steady state.

## Connections after a 412

MinIO closes the connection after a 412, without `Connection: close`, for every body size from 10 B to
100 KB. A request that follows at once ends as unknown. SeaweedFS keeps the connection. The first version
closed it after every refused body. But each hedged write produces a 412, and on S3 each new connection
is a TLS handshake. With TLS (RSA 2048) and 5% of PUTs rejected:

| After a refused body | µs for each request |
|---|---|
| Close the connection (7c6f78e has this rule) | 154, 141, 133 |
| Reuse it after 250 ms, if it is still open | 118, 88, 91 |

MinIO's close arrived within 0.3 ms of its response. A close that comes after the delay costs one unknown
outcome, which the committer handles anyway.

We guessed that the unread request body caused the close, and so delayed only after requests with a body.
That was wrong. With a policy that denied reads, 9 of 64 PUTs failed on a closed connection: MinIO also
closes after a GET's 403. The delay now follows every error except the 404 of a read.

## A second attempt at the CPU time, which gained nothing

One event loop kept 64 requests of 4 KiB in flight against the simulator's `s3-express` profile, two PUTs for each GET. With TLS
(RSA 2048), the store closed each connection after 100 requests. The figure is the CPU time of the client's Java threads over 8 s, after 14 s
of warm-up. A column's variants ran side by side, three times, on a machine whose load average was 50 to 130.

| Each change by itself | Plain, µs a request | TLS |
|---|---|---|
| None | 41.0, 41.4, 44.4 | 78.2, 80.6, 80.9 |
| A fixed 32 KiB receive buffer, so that a response takes one read | 41.1, 41.5, 43.9 | 75.6, 79.3, 81.8 |
| The signer reuses one `Mac` and one `MessageDigest` | 40.0, 40.5, 43.4 | not run |
| Netty's client session cache turned **off** | | 82.1, 83.8, 86.2 |

We guessed that session resumption was missing. Netty's BoringSSL provider caches sessions by default, which is worth about 4 µs. The
buffer is within the noise, and the signer's 1 µs does not pay for its code, so neither was kept. The 38 µs that TLS adds were not profiled.

## Responses and signatures without objects

On a real fleet the caches are cold, and user space counts for more than in the benchmarks above. `objects` makes 3.6 requests a cycle.
"Parse the store's responses and sign its requests in place" keeps a response's head as one string, and builds the signed head in reused bytes.

| µs a cycle, one profile each | The fleet, before | 0.4 of it, after |
|---|--:|--:|
| Decoding responses | 17 | 7 |
| Signing | 18 | 9 |
| `Connection`, TLS and `send`, which did not change | 102 | 104 |

So it gains about 20 µs, or 2%, for an HTTP parser of 270 lines. A small request is one `send` and one `recv`.

**Handshakes take another 30 µs a cycle,** because S3 closes a connection after 100 requests. Over half of that is the post-quantum key exchange, which a resumed session repeats.
X25519 alone, or a resumption of TLS 1.2, would save about 2%. Both weaken the encryption of the customers' data, so neither was built.

## Connections that expire between bursts

One handshake for 100 requests is the floor, but the pool opened more. It took the most recently used connection, so the surplus of one burst expired before the next.
In profiles of the saturated fleet, connections took about 4% of the CPU time, and over a third of the time in closes followed a timeout.

For a minute after a pool last needed a new connection, a request now takes the oldest idle one if that has been idle for a second.
Two builds ran side by side on a virtual machine of 32 cores with 26% of steal time, each at 2,800 cycles/s on three servers of 2 cores; one run.

| | Requests | Opened connections | For 100 requests | Closed as idle |
|---|--:|--:|--:|--:|
| The most recently used first | 414,309 | 4,926 | 1.19 | 1,046 |
| **The surplus is kept** | 448,271 | 4,602 | 1.03 | 0 |

That is 14% fewer handshakes, or about 0.5% of the CPU time (calculated). The totals, 1.188 and 1.181 ms a cycle, cannot show so little. The second build also ran without the transfer window.
I had guessed 1.5% from the saturated profiles; a saturated fleet was not measured again. A second run, with four endpoints instead of two, opened 1.06 for 100 requests.

| Not built | Why |
|---|---|
| Always the oldest first | All connections would reach their 100th request together, and a store that closes none would keep the surplus for good |
| A longer idle timeout | See below |
| Connecting without a virtual thread | About 0.1% in the profile |

## Other decisions

These were reasoned, not measured against alternatives.

- **Integrity.** A signed payload needs SHA-256, and `Content-MD5` needs MD5: about 35 and 75 ms of the
  event loop for 50 MB. CRC32C is over ten times faster than either. We expected both test stores to
  verify it. MinIO does (400). SeaweedFS 4.18 stores a body whose checksum header is wrong, so there only
  Wayline's own checksums detect damage, when the object is read. Bulk deletes are small and use MD5.
- **Timeouts.** One scan of the pool every 100 ms enforces them, so a request has no timer. The wait for
  a connection and the request have separate timeouts. With a shared one, a request that had waited long
  would be sent just before its deadline, become unknown and destroy its connection.
- **Idle connections** close after 4 s. We found no documented limit for S3; users report 20 s and also about 5 s
  (in the trackers of Vector and AWSCore.jl).
- **DNS** uses the JDK's resolver on a virtual thread, once for each new connection. It has a cache and
  obeys the system's configuration, and requests on open connections never leave the loop.
- **A 404 needs `NoSuchKey`** to mean that the object is missing. Otherwise a deleted bucket or a
  misrouting proxy would look like an empty store.

Amazon S3 itself was not measured or tested.
