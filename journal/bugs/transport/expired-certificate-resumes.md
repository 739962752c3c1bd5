# An expired client certificate opened new connections

- Date: 2027-01-09

A model testing the clients found it. Under mutual TLS, `wayline work` reconnected after its certificate had expired, and handled another message.

**Cause.** A resumed TLS session validates no certificate, and the server checked only that the session had one.

**Fix.** `Tls.hasVerifiedCertificate` checks the validity period of the client's own certificate for each HTTP, gRPC and peer connection. A client that resumes a session after the expiry gets `UNAUTHENTICATED`.
The issuers' periods are not checked again, because a client may send expired certificates that its validated path does not use.

**Test.** `TlsTest.resumedSessionDoesNotOutliveItsCertificate`, and the tester's case.

**Cost.** Each connection parses one certificate.
