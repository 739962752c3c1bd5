# Memory for clients' data

- Date: 2027-01-08
- Summary: Memory for clients' data is reserved before it is used.

## Problem

Legal calls killed servers. Each reader of a chunked value fetched four chunks (16 MiB) before anything was reserved, and shared none.
Reads on `Exchange` were not counted at all. One budget served readers and writers, so 18 slow downloads refused large writes. A batch of
16 million empty messages became most of a gigabyte of objects before the core refused it. The target is a heap of 1 GiB, of which the core takes half.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where to reserve for gRPC | grpc-java: it buffers up to 32 MiB on each of 10,000 streams, and shows the application no length before that | gRPC on Netty's HTTP/2 codec. The price is our own framing, deadlines, health and reflection; grpc-java, gRPC's C core and grpcurl work against it |
| A request that does not fit | Waiting behind flow control: it blocks the renewals on the same stream, and grows old where no clock sees it | `OVERLOADED`. `BatchDecoder` skips that request's bytes, and serves the rest of the batch |
| Parsing | A factor on the encoded size: two bytes can become a hundred | Count the fields first (protobuf) or while streaming (JSON) |
| Slow readers | Readers pin their chunks: 20 of them would block all reads | A subscription protects a chunk for 1 s. A reader holds one slice of 16 to 256 KiB |
| Dequeue replies | Reserving the worst case at arrival: 30,000 long polls would need 30 GB. An estimate for each queue fails for 10,000 cold queues | The owner counts a reply from when it selects the messages; the receiving server counts it again until the socket has it |
| Uploads | Waiting for chunks while holding a message can deadlock | One chunk is reserved or the upload is refused; up to four more only while memory is plentiful |

## Measurements

One server with four loops and a heap of 1 GiB, on a loaded virtual machine, with one client renewing throughout. Single runs. No renewal failed.

| Load | Result | Store reads | Slowest renewal |
|---|---|--:|--:|
| 3,000 HTTP readers of one value of 50 MB (12 chunks) | All served in 45 s; 83 MB of heap afterwards | 17 | 133 ms |
| 1,000 reads of 4 MB in one `Exchange` batch | All served in 7.1 s | At most 8 | 89 ms |
| 60 simultaneous uploads of 20 MB | All stored in 4.1 s, after 51 refusals | | 590 ms |
| 600 readers of those 60 values (300 chunks) | All served in 7.9 s | 465 | 117 ms |
| 200 simultaneous dequeues of 8 MB, from 200 queues | All served in 14 s, after 2,211 refusals | 7,284 | 527 ms |

## Wrong guesses

- **A first-in-first-out queue for chunk memory would keep readers together.** A reader subscribed only in its turn, when its chunk had come and
  gone: the 600 readers made 2,321 store reads in 11.8 s. Subscribing while waiting gave the row above.
- **The transports' pools would bound dequeues.** The owner has built a reply before a transport sees it. Without the owner's pool the 200
  dequeues took 28 s and 34,256 reads, and a renewal 1.2 s. They still read each body four or five times, because a reply that finds the response
  pool full is dropped and built again for the retry.

## Left open

HTTP headers, TLS records and HTTP/2 frames in progress are bounded for each connection (16 to 32 KiB each), and not counted in a pool.
