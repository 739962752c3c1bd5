# Proving a user's bucket

- Date: 2027-01-10
- Summary: `wayline prove` runs `doctor` and the checked workload on a user's bucket, and stops by the servers' own request counts before a budget is spent.

Nothing has run on a cloud's store, and no test of this project can. `wayline bench` took only a custom endpoint with static keys, had no limit on its cost, and left its objects behind.

| Question | Options | Choice |
|---|---|---|
| The load | The audit; the bench | The bench. It is in the distribution, needs no Python, and measures latency |
| The budget | Size the run from a model; count requests in a proxy; read the servers' counters | The counters, each second. A model is wrong exactly when the store misbehaves. A proxy would have to end TLS, and would change the latency |
| What the counters miss | | `doctor`, each server's start and last second, and the cleanup. A fixed $0.03, or 6,000 writes, stands for them. The run also stops while three of its dearest seconds still fit |
| Prices | A table for each cloud and region | S3 Standard's, or S3 Express's for a directory bucket. Egress is always counted, in case the machine is outside the region |
| Cleanup | A lifecycle rule; listing and deleting | Listing, after the servers are dead, until a pass finds nothing. The prefix has a random UUID, and the code that deletes it cannot be given another |

One default run on the `s3-standard` profile, with 1% throttling and listings 3 s behind, took 169 s, passed and left no object. It estimated $0.17. The simulator had counted 25,380 billed writes, 16,953 reads and 202 MB of egress, which is $0.15.
It reported 313 throttled requests in the measured window, of 400 in the whole run.

The budget is an estimate, not a cap that the cloud enforces. A server that writes but answers no status request is not counted meanwhile. SIGKILL of the command ends its servers but leaves the prefix, whose name it prints first.
