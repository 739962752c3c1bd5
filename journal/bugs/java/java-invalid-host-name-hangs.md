# A host name with an underscore hung calls of the Java client

- Date: 2027-01-09

A model found it as a tester. With the endpoint `app_wayline_1:7400`, CLI commands still ran 30 s after a timeout of 3 s, also beside a valid endpoint.

**Cause.** The options accepted the name, but gRPC refuses it when it builds a channel. That exception came on the event loop, while the call was in no collection and had no timer.

**Fix.** The options apply gRPC's check, so the constructor throws and the CLI exits with 2. It has no cost.

**Test.** `ClientOptionsTest.hostNameThatGrpcRefusesIsRejected` failed before.
