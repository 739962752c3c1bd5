# A partial or encoded upload replaced the state

- Date: 2027-01-09

A model, as tester, sent `PUT /v1/state` with `Content-Range: bytes 6-9/10`. The reply was 200, and the state was the four bytes of the fragment.

**Cause.** The HTTP transport ignored every header that it did not need. The same mistake stored the compressed bytes of a body with `Content-Encoding: gzip` or
`Transfer-Encoding: gzip, chunked`, and applied a write or delete whatever its `If-Match`, `If-None-Match` or `If-Unmodified-Since` said. gRPC has no such headers, and no library sends them.

**Fix.** `UnsupportedHeaders` refuses them with `INVALID_ARGUMENT`: the conditions on every mutation, and the others on the state upload. JSON routes still ignore
`Content-Encoding`, because an encoded body does not parse, and some HTTP libraries wrongly put a character set there. It costs a few header lookups for each mutation.

**Test.** `HttpTest.refusesAHeaderThatWouldChangeAMutation` and `refusesAStateWithATransferCodingBesidesChunked`; all seven cases got 200 before the fix.
