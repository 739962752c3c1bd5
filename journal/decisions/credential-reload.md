# Loading changed credentials

- Date: 2027-01-08
- Summary: Servers and clients load changed tokens and certificates without a restart.

## Problem

Tokens and certificates were read once, so a short-lived certificate needed a restart of every server and worker. A server with an expired certificate or the wrong key logged `Ready`.

## Options

| Option | Verdict |
|---|---|
| A file system watcher | Kubernetes replaces a secret by changing a symbolic link in a parent directory, and each client would need a thread |
| A signal | A library cannot own one, and nothing sends it when a secret changes |
| gRPC's reloading key manager | Covers neither tokens nor Python, and cannot refuse a mismatched pair |
| **Compare the files' metadata when the credential is used** | Chosen. It needs no thread. Java checks at most once a second |

A certificate and its key are rarely replaced at the same instant, so an invalid combination keeps the previous one. The server validates a pair with a handshake in memory, which works for every key type without parsing it.

An open `Exchange` stream is not authenticated again, so a removed token lasts until the connection reaches its maximum age.
