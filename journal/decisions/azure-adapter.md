# An adapter for Azure Blob Storage

- Date: 2027-01-10
- Summary: Azure shares the S3 adapter's HTTP client and takes its signatures and tokens from Azure's SDK. Google Cloud Storage still lacks more than an adapter.

Wayline ran only on S3's protocol. Azure has the same conditions, no low limit for one name, and an emulator from its makers.

## Sharing the client

The connection pool knew S3's signer, credentials and errors. It now knows a `RequestSigner`, and `HttpObjectStore` has what standard HTTP defines: ranges, conditions and tags.
One loop kept 64 requests of 4 KiB in flight against the instant simulator, two PUTs for each GET, without TLS. The machine was busy. Runs alternated, and measured the loop's second 150,000 requests.

| | CPU time a request, µs | Allocation, bytes |
|---|---|---|
| Before | 20.6, 20.1, 21.2 | 4,262, 4,231, 4,251 |
| After, with S3 Express's signing modes | 20.3, 19.5, 19.4 | 4,364, 4,272, 4,261 |

So S3 pays nothing that this can measure.

## Choices

| Question | Choice | Why |
|---|---|---|
| The SDK's blob client | No | It brings Netty 4.1, its own threads and its own retries. Not built |
| The SDK's signer | Yes | A head takes 10 µs. `packed` sends under 0.2 requests a cycle at the peak, so an own signer would gain under 0.4% of its CPU time. The libraries add about 5 MB |
| `DefaultAzureCredential` | No | It probes a metadata address and runs other programs. A key or a workload identity is explicit. A VM's managed identity is therefore not supported |
| The account | In the URL | A backup to another account needs it, and so does the digest in the state directory |
| Checksum | MD5 | Azurite does not verify CRC64 |
| A false condition | By status **and** error code | 412 also means a blob's lease, and 409 a retention policy. Taking those for a lost race would make an owner reload for ever |
| Deletion | Blob Batch, 256 names | A name counts as deleted only if a part with its ID says so. Users report that the real service omits IDs and empty lines, which Azurite sends, so a mock covers those |
| Soft deletion | Refused like versioning | It keeps a snapshot of each overwritten blob. Only the response to a deletion shows it, so the probe deletes one blob |

## Wrong guesses

- I left the caching of tokens to the SDK, and polled it every 10 s. Against the test's authority, it fetched a new token although the last one had an hour left. I did not find out why; the provider now keeps the token itself.
- Azure's jars are signed. The command line merges all jars into one, in which such a signature is invalid, so the merge now leaves signatures out.

## What was not tested

The real service: its latency, throttling and responses are only as documented. Workload identity met only a mock, and no bearer token was checked by Azurite. Azurite loses acknowledged writes when it is killed (15 of 200), so the audit only disconnects it.

## What Google Cloud Storage still lacks

It allows one write a second to a name. The commit log's entries have new names, so they would fit, but the log is only an optimisation of CAS. This list comes from reading the design; nothing was run.

1. **The log would have to be the only path.** A shard commits by CAS below two commits in flight, before a log opens, and whenever a log closes after trouble. Each of those would wait a second. A log that is always open needs a way to replace itself without a CAS on each of its roots.
2. **Roots that are not shards never use the log,** above all the catalog. The whole `objects` layout stays out.
3. **Other names are rewritten near or above the limit:** `clocks` every 1.2 s and at a takeover, and a server's rollback marker after each interruption. A new owner's first CAS can also follow the old owner's checkpoint within a second.
4. **A 429 for one name** must not slow its whole prefix, as `PrefixMonitor` would.
5. **An adapter:** generations as tags, `x-goog-if-generation-match`, bearer tokens and batches of 100 deletions. With the shared client that is about as much code as Azure's. The S3 interface reportedly ignores `If-None-Match` on a PUT.
6. **A test store** that enforces the limit. The simulator has no limit for one name.
