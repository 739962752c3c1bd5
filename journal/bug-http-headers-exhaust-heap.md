# Incomplete HTTP headers exhausted the heap

A model inferred from reading that headers in progress are in no memory pool, and another reproduced the crash. 900 connections that each sent 3,000 headers
of 3 bytes, and never ended them, stopped a server with a heap of 192 MiB. They needed no credentials.

**Cause.** The limit of 16 KiB counts encoded bytes, but each decoded header takes about 100.

**Fix.** A request may have 128 headers, and as many trailers (`BoundedHeaders`). More headers are `TOO_LARGE`.

**Test.** `HttpTest.refusesTooManyHeadersBeforeTheyHaveEnded` and `abortsAnUploadWithTooManyTrailers`.

**Still open.** A URL and headers of 16 KiB each take more than the 32 KiB of heap for which a connection is allowed, so a server at its default connection limit can
still crash (`large_headers_exhaust_heap.py`). Netty's decoder does not expose a URL in progress or its line buffer, so a pool needs a decoder of our own.
A connection limit that covers the worst case would be about an eighth of the present one.
