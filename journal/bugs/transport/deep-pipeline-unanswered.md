# More than 128 pipelined HTTP requests got no response

- Date: 2027-01-09

A model, as tester, wrote 135 requests to one connection at once. The server closed it without any response; 128 were all answered.

**Cause.** Netty's `HttpServerCodec` throws at 128 decoded requests without a response (`DEFAULT_MAX_PIPELINE_DEPTH` in 4.2.21), and `HttpConnection` closes on a codec's exception.

**Fix.** The codec has no depth limit. `HttpConnection` already stops reading at 64 KiB of queued requests, and reserves memory for them. No cost.

**Test.** `HttpTest.answersEveryRequestOfADeepPipeline`. Its first version passed without the fix, because the fake node answers each request before the next is decoded. It now
begins with a large download, and failed with a closed connection.
