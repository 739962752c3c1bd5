# MD5 only for a store that ignores CRC32C

- Date: 2027-01-10
- Summary: The start-up probe tests each endpoint with a wrong CRC32C, and uploads then omit the MD5 where that is refused.

Every upload to a custom endpoint carried a `Content-MD5`, because [SeaweedFS verifies nothing else](../bugs/store/seaweedfs-stores-damaged-upload.md). Neither does Ceph 20.2.4.
MD5 takes 1.7 µs a KB and CRC32C 0.12. It was the largest single frame of the profile: 5.1% of a server's CPU time in `packed`, and 4.5% in `objects`.
Amazon S3 never got the MD5, so the gain is for MinIO, for S3 through a custom endpoint, and for the benchmarks, which overstated the cost on S3.

| Option | Result |
|---|---|
| A flag | Not built. A wrong value lets a damaged root replace the intact one |
| The `Server` header | Not built. A proxy replaces it, and releases of one product differ |
| **A test of each endpoint** | Chosen |

The probe creates an object with a body that does not match its CRC32C. If the answer is a 400 with the code of a checksum mismatch, it sends the intact body with the same
headers. Only if that succeeds does the endpoint lose the MD5. The second write rules out a store that refuses every CRC32C, one that demands an MD5, and one that kept the damaged body.
The test runs after the probe's verdict, so it delays no start. Until then, and after 20 inconclusive attempts, uploads keep the MD5.

| Store | Wrong CRC32C | MD5 afterwards | A damaged upload afterwards |
|---|---|---|---|
| MinIO | Refused | No | Refused |
| SeaweedFS 4.18 | Stored | Yes | Refused |
| The simulator | Refused | No | Refused |
| The simulator with `ignores_checksums` | Stored | Yes | Refused |

Ceph was not run again. The result holds for the life of a process, so another product behind the same endpoint needs a restart of the servers.

The gain is taken from profiles. One diagnostic run of `objects` on a loaded machine switched the MD5 on and off every few seconds. It gave 1,226 µs a cycle with it and 1,195 without, which is within that run's noise.
