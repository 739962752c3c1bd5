# One flipped bit in `endpoint/id` kept every server from starting

- Date: 2027-01-10

A model found it as a tester. After one bit of the 36-byte object flipped, every server exited and blamed the order of `--store-endpoint`, although the list had one unchanged entry.

**Cause.** `endpoint/id` and `endpoint/routing` have no checksum, and `RoutingCheck` compared them exactly.

**Fix.** The two objects repeat each other, and an ID has 122 random bits. So a line of the routing table that differs in one byte still names the same store: the server logs a warning and starts.
The header must be exact, because it has the format version. With more damage the server still exits, and the error now names both possible causes.
A checksum would have been a new stored format, which 0.5.0 cannot read during an upgrade. Nothing rewrites the damaged object, since the check cannot always tell which of the two it is.

**Tests.** `RoutingCheckTest.damagedEndpointIdIsCorrectedOrReportedAsDamaged` and `.oneDamagedByteStopsNoServerAndHidesNoMismatch`.
