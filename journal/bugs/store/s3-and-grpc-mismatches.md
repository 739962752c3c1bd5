# Mismatches with the documents of Amazon S3 and gRPC

- Date: 2027-01-10

A model compared the code with the services' documents. Nothing here ran on Amazon S3.

| Mismatch | Change | Alternative |
|---|---|---|
| A 409 counted as a store error in the congestion controller, the commit barrier and the alert. On Ceph most CAS losers get it | A cause of its own, which those ignore | Amazon suggests reading the tag again. The same bytes are resent instead: a 409 does not prove that the other write was applied, a read may be stale, and the next attempt's 412 or 200 decides it |
| `SlowDown` for single keys inside a 200 was transient, and the whole page was sent five times | It is throttling, and the deleter resends only those names. The simulator answers a throttled bulk delete that way | Commands such as `backup` still repeat the whole batch, since they delete little |
| One refusing address of two failed half of the connections | The next address is tried, and a failed one goes last for 30 s | Racing two addresses would also hide one that drops packets, which now costs one connect timeout in 30 s |
| The FIPS and dual-stack settings were ignored | The SDK's providers read them | |
| Streams outlived `grpc-timeout` | A timer ends them | Unary calls keep the core's own deadline, which can still report a known outcome |
| A drain sent one `GOAWAY`, with the highest stream ID | A second one names the last processed stream | |
| All framing errors were `INVALID_ARGUMENT` | gRPC's codes. The trailer keeps its `Failure`, so the libraries see no change | An `Exchange` keeps `OUTCOME_UNKNOWN`, because its open calls may have been applied |

**Tests.** `ConnectorTest`, `StoreFailureTest` and the new cases of `GrpcConformanceTest` failed without their fixes.
