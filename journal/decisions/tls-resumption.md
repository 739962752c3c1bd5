# TLS sessions that every server resumes

- Date: 2027-01-10
- Summary: The ticket key of TLS 1.3 is derived from the TLS files, so a failover's handshake costs a survivor about 0.3 ms in place of 1 ms.

## Problem

In a profile of [the fleet's failover](fleet-failover.md), handshakes took 15 CPU seconds of the two survivors, and a third of their time for 6 s. Each process had a random ticket key,
and both libraries offered a session only to the endpoint that had issued it, or not at all.

## The key

| Option | Verdict |
|---|---|
| Random keys, passed between servers | Not built. It could rotate, but needs a peer message, and a total crash loses every session |
| Derived from the peer secret | Not built. TLS does not require one |
| No shared key; each client fetches a ticket from its next server in advance | Not built. It doubles the full handshakes, and that server's restart voids the ticket |
| **Derived from the private key, the certificate, the authority and the client-certificate flag** | Chosen. Whoever has the private key can already impersonate the server. Servers with certificates of their own gain nothing |

A ticket of TLS 1.2 contains its connection's secret, so a lasting key would end forward secrecy. BoringSSL has one switch for the tickets of both versions. So the server reads the
ClientHello's versions, and only a context that is limited to TLS 1.3 has the derived key. A ClientHello in several records gets the other context.

## The clients

Python passes its latest session to every endpoint. Java's TLS libraries cache a session under its host and port, and have no such argument.

| Option for Java | Verdict |
|---|---|
| Ignore only the port | Not built. It would help the bench, whose servers share an address, and no real list of hosts |
| A constant cache key, and our own check of the host name | Not built. It replaces the JDK's verification |
| **The failover's connection gives the lost endpoint's authority** | Chosen, if that certificate also names the new host, and no HTTP proxy was detected. A full handshake then verifies the lost endpoint's name, which the client trusts equally |

A TCP router that chooses by server name leads such a connection back to the lost server. Each session is therefore offered once. That topology was not tested.

The library of 0.4.0 and other clients can resume behind one name and port. The bench's HTTP sockets still resume nothing, so that bench is harsher than the Python library.

## Gain

Sampled CPU time in handshakes, on a busy machine with RSA 2048: about 1 ms each before (15,000 handshakes), and 0.3 ms after (4,400). The rest is the key exchange and the sockets.
