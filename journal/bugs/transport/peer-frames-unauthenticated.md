# Peer frames without TLS were unauthenticated

- Date: 2027-01-09

A model found it by reading, and another showed it with a relay between two servers that had a peer secret: a message's body changed in transit, and was delivered.

**Cause.** The secret authenticated only the handshake.

**Fix.** Without TLS, a frame's header and its payload each have a tag: 16 bytes of HMAC-SHA256 over a sequence number and the data. The key is derived from the secret, both nonces and the direction.
The header has its own tag, because a changed length would otherwise stall the connection while heartbeats keep it open.

A server offers tags with a constant in the first 4 bytes of its nonce, which leaves 96 random bits. The unused bytes of the hello were rejected for this: no proof of 0.3.0 covers them, so a relay could clear them.
A server of 0.3.0 sees an ordinary nonce, and its connections have no tags, so the upgrade rolls. One of its nonces in 2^32 looks like an offer; that connection fails, and is opened again.

**Test.** `PeerFrameIntegrityTest`. The case with the relay passed on real servers, and a server of 0.3.0 and a new one forwarded calls to each other.

**Cost.** Without TLS, 32 bytes and two HMACs at each end for each frame, on the control loop. It was not measured.
