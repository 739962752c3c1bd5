# Incomplete HTTP headers exhausted the heap

- Date: 2027-01-09

A model inferred from reading that headers in progress are in no memory pool, and another reproduced the crash. 900 connections that each sent 3,000 headers
of 3 bytes, and never ended them, stopped a server with a heap of 192 MiB. They needed no credentials.

**Cause.** The limit of 16 KiB counts encoded bytes, but each decoded header takes about 100.

**Fix.** A request may have 128 headers, and as many trailers (`BoundedHeaders`). More headers are `TOO_LARGE`.

**Test.** `HttpTest.refusesTooManyHeadersBeforeTheyHaveEnded` and `abortsAnUploadWithTooManyTrailers`.

Long headers needed [a budget for all connections](incomplete-input-exhausts-heap.md).
