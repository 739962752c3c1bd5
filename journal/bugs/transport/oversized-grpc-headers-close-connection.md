# gRPC headers above 160 KiB closed the connection

- Date: 2027-01-09

A model found it by reading. A raw client showed it: a call with 200 KiB of headers got `GOAWAY`, which ends the other calls too.

**Cause.** Netty buffers a whole header block before it decodes it, so it has to give up at some size. The block cannot be dropped, because its fields change the compression table of all streams.

**Fix.** `HeaderBlock` collects a block of several frames. Above 32 KiB it discards the block field by field, and passes only those that change the table to Netty's decoder. A string above 16 KiB is skipped, since its only effect is to empty the table. The call gets the usual 431.

**Test.** `GrpcConformanceTest`: headers of up to 20 MB, and calls that use the table entries of a discarded block. The first case passes on a real server.

**Cost.** The refusal no longer states the size of the headers.
