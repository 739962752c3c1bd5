# A test took its own port check for a started server

- Date: 2027-01-09

A model ran the tests on a busy machine. In `InitTest`, `wayline init` got "Connection refused" from a simulator that had just been seen listening.

**Cause.** Before it starts a process, a local cluster checks its port by listening on it and closing the socket. A process that another thread starts at that moment shares every socket until it closes
them, so the check's socket could still accept the first poll for the simulator. The same race can fail any test that starts clusters concurrently, such as `StoreScenariosTest`, whose one failure left no log.

**Fix.** `Ports.isFree` binds without listening.

**Test.** `PortsTest.checkOfAFreePortLeavesNoListenerInAStartingProcess`, which failed within 0.3 s before the fix.

The same run had logged a Netty `LEAK` during `GrpcTest`. With Netty's `LeakPresenceDetector`, which counts every buffer, one run of the server's tests left nine unreleased. All nine were read buffers of
the tests' grpc-java clients, and none was a server's. The detector is not in CI, because those clients, and TLS contexts that the garbage collector frees, would fail it.
