# Incomplete input exhausted the heap

- Date: 2027-01-09

A model inferred it from reading, and another showed it: 4,096 connections without credentials, each with a URL and an unfinished header of 16,000 bytes, stopped a server with a heap of 128 MiB.

**Cause.** The memory that Netty's decoders hold between reads was in no pool.

**Fix.** Each decoder declares it in an `InputAccount`. What exceeds 4 KiB for a connection is charged to its loop's part of 1/16 of the heap. When that is full, the least recently active holder is closed, so stalled connections block no other.

| Protocol | What is counted |
|---|---|
| HTTP | The unparsed bytes, the parsed lines, the line buffer, which never shrinks, and the open call's headers |
| TLS | The incomplete record, which `FrameAligner` keeps from Netty, and an incomplete handshake's records |
| HTTP/2 | The incomplete frame and header block, unsent control frames, and the tables of streams, which never shrink |

gRPC streams that are refused for their headers have no request memory, and now have a budget of the same size.

**Failed attempts.** Each still crashed the real server.

- Closing the holder was not enough. Netty frees a closed channel only after it has read all the other ready ones, so each account now has a callback that frees its memory at once.
- With 500 refused streams on each connection, bounding the open streams left their hash tables.
- 600 connections that each sent 9,500 PING frames and read nothing filled the heap with the answers.

**Test.** `InputMemoryTest` and `TlsTest.incompleteHandshakesHaveBoundedMemory`. A real server of 128 MiB survives 4,096 connections with the first input, unfinished header blocks or refused streams, and the PING frames.

**Cost.** In a shortage, a client with long headers or a slow link can lose its connection, and must retry. The CPU cost was not measured.
