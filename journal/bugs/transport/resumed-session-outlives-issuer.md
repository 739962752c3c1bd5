# A resumed TLS session outlived its certificate's issuer

- Date: 2027-01-10
- Summary: A connection whose chain has an expired certificate is verified again, as in a full handshake.

A model, as tester, found it on a real server. After an intermediate authority had expired, a client that resumed its session was still served, also by a restarted server.

**Cause.** A resumed handshake verifies nothing, and `Tls.hasVerifiedCertificate` checked only the dates of the client's own certificate.

**Fix.** If any other certificate of the chain is not current, the trust manager verifies the chain again. Clients and peers share that check.
Refusing every such chain would be simpler, but a full handshake accepts one whose expired certificate is above the trusted authority, such as an old cross-signature.

**Cost.** A verification for each connection with such a chain.

**Tests.** `TlsTest.resumedSessionDoesNotOutliveItsCertificateOrIssuer` failed before. `expiredCertificateAboveTheTrustedAuthorityIsIgnored` covers the cross-signature.
