# The Java client loaded a certificate with the key of another

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** A rotation had replaced the client's certificate but not yet its key when a server restarted. `work` could not reconnect,
although invalid files are documented to leave the previous ones in use.

**Cause.** The TLS library does not compare the two, so the reload succeeded and every handshake failed.

**Fix.** The client signs with the key and verifies with the certificate before it uses them. A mismatch fails the reload, or the client's
creation. The cost is one signature for each load.

**Test.** `ClientOptionsTest.keyOfAnotherCertificateIsRejected`.
