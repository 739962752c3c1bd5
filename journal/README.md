# Journal

Why Wayline is as it is: each entry has a problem, the options with their numbers, and what failed. An entry describes the code of its date,
with that date's class names, and is not updated; [the documentation](../README.md#documentation) describes the present. The testers and reviewers in it are models.

`journal/build-index` generates this page from each entry's first lines. A bug's title can stand in for its summary.

```markdown
# Title

- Date: 2027-01-31
- Summary: One sentence.
- Supersedes: older-entry.md, another-entry.md (the part, if only a part)
```

## Decisions

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [admission-queue](decisions/admission-queue.md) | 2027-01-08 | Calls that lack CPU time, memory or store requests wait in one kind of queue, with one policy for priorities and fairness. |  |
| [admission](decisions/admission.md) | 2027-01-08 | Each operation declares one priority, and a busy loop starts calls in slices, renewals first. |  |
| [azure-adapter](decisions/azure-adapter.md) | 2027-01-10 | Azure shares the S3 adapter's HTTP client and takes its signatures and tokens from Azure's SDK. Google Cloud Storage still lacks more than an adapter. |  |
| [backup](decisions/backup.md) | 2027-01-08 | How a backup proves that no server runs, and how a restore changes the layout. |  |
| [bad-workers](decisions/bad-workers.md) | 2027-01-08 | Which endings of a task use an attempt, how a failing worker backs off, and how a hung handler is ended. |  |
| [batch-pacing](decisions/batch-pacing.md) | 2027-01-08 | A lagging loop spaces its commits on a fast store, so that each carries more calls. |  |
| [bench-on-defaults](decisions/bench-on-defaults.md) | 2027-01-08 | The bench uses one task queue and no tuning, and catches a reply that precedes its commit. |  |
| [cli-startup](decisions/cli-startup.md) | 2027-01-08 | Where the start of a client command spends its time, and what the class cache and the merged jar gain. |  |
| [client-clocks](decisions/client-clocks.md) | 2027-01-08 | Which clocks the clients use for leases and request IDs, and how the CLI orders state writes. |  |
| [client-failover](decisions/client-failover.md) | 2027-01-08 | How the Java client tells a failed server from an idle one, without causing connection storms. |  |
| [client-retries](decisions/client-retries.md) | 2027-01-08 | The Java client's retry budget and window, and what settles an attempt with an unknown outcome. |  |
| [cold-start-under-load](decisions/cold-start-under-load.md) | 2027-01-10 | The recorded cache came from a process that never ran a job, and two optimizing threads slowed a cold server more than they helped it. |  |
| [cold-start](decisions/cold-start.md) | 2027-01-08 | What compilation costs a server that starts under load, and the options for reducing it. |  |
| [command-registry](decisions/command-registry.md) | 2027-01-10 | An option in `command.proto` gives each command's entity, priority and memory use, and a root dispatches once. |  |
| [command-subreaper](decisions/command-subreaper.md) | 2027-01-10 | Each command of `lease run` and `work` has a parent that adopts its orphans, and inherits what it would under `flock`. |  |
| [commit-log](decisions/commit-log.md) | 2027-01-10 | A log that a loop's busy shards share halves the dollars and lowers the latency, but saves little CPU time; it wins over few roots, and is the default. |  |
| [committer](decisions/committer.md) | 2027-01-08 | Event loops own the roots, commands apply on arrival, and every reply waits for a CAS. |  |
| [concurrent-ci](decisions/concurrent-ci.md) | 2027-01-10 | CI builds once and runs all suites together, under one slot for each core, and admits integration tests only while the load is low. |  |
| [congestion-control](decisions/congestion-control.md) | 2027-01-08 | Each loop finds the rate that the store accepts with CUBIC, and paces a throttled prefix by itself. |  |
| [connections](decisions/connections.md) | 2027-01-08 | Requests that wait in a paused server's sockets, the limit on connections, and connection storms. |  |
| [consumer-matching](decisions/consumer-matching.md) | 2027-01-08 | How the coordinator sends consumers to partitions without oscillation. |  |
| [credential-reload](decisions/credential-reload.md) | 2027-01-08 | Servers and clients load changed tokens and certificates without a restart. |  |
| [damaged-values](decisions/damaged-values.md) | 2027-01-08 | A damaged inline value leaves its root readable, so that a holder can replace it. |  |
| [downtime-or-clock-jump](decisions/downtime-or-clock-jump.md) | 2027-01-10 | After a stop of all servers, "never early" and "downtime counts" conflict if every available clock is wrong. The servers keep counting downtime. |  |
| [duplicate-in-another-group](decisions/duplicate-in-another-group.md) | 2027-01-10 | A unique ID stores its message's group, replies list duplicates, and a duplicate that names another group fails its request. |  |
| [ending-a-handlers-work](decisions/ending-a-handlers-work.md) | 2027-01-10 | After a task timeout or a grace period, the libraries keep renewing, kill the handler's subprocesses, wait for the rest, and end the process if a thread stays blocked. | [finding-a-java-handlers-work](decisions/finding-a-java-handlers-work.md) (how Java finds the work) |
| [evacuation](decisions/evacuation.md) | 2027-01-08 | How the cost and memory of copying live payloads out of mostly dead objects are bounded. |  |
| [expiry-rule](decisions/expiry-rule.md) | 2027-01-08 | One rule delays a lease's expiry after any stall, in place of four mechanisms with thresholds. |  |
| [failover-connections](decisions/failover-connections.md) | 2027-01-10 | Neither standby connections nor faster handshakes shorten a failover, which waits for the takeover and for CPU time. A shorter failure timeout removes a delay, but no measured recovery time. |  |
| [feature-level](decisions/feature-level.md) | 2027-01-08 | Where the bucket's feature level is stored, and how it rises during a rolling upgrade. |  |
| [fewer-calls](decisions/fewer-calls.md) | 2027-01-10 | A worker sends its next long poll in the packet of its completion, and a consumer's ack can wait for messages. Routing every busy consumer to the owner was reverted. |  |
| [finding-a-java-handlers-work](decisions/finding-a-java-handlers-work.md) | 2027-01-10 | After any unsuccessful attempt, a handler's threads are interrupted and its subprocesses killed. Work that may be another handler's keeps the key, but is not ended. |  |
| [fleet-failover](decisions/fleet-failover.md) | 2027-01-10 | With 30,000 TLS connections a failover waited for duplicate full handshakes, late detection and idle consumers' reconnections; it now takes about its limit of 3 s in `packed`, and over 10 s in `objects`. |  |
| [follow-up-path](decisions/follow-up-path.md) | 2027-01-10 | A commit's follow-ups share one row, and a loop sends one command to each shard. With the changes to the table, a `packed` cycle takes 6 to 7% less CPU time, and these layers 18% less; the aim was half of them. |  |
| [full-server](decisions/full-server.md) | 2027-01-08 | A server whose memory for roots is full still accepts the calls that end work. |  |
| [general-pauses](decisions/general-pauses.md) | 2027-01-10 | While several servers pause in turn, the failure timeout is 5 s and no weight falls, because the failovers kept an overloaded cluster collapsed. |  |
| [generator-cost](decisions/generator-cost.md) | 2027-01-10 | Logical clients became callbacks on polling event loops and the history is checked after the run, which made a generator 1.7 to 2.4 times as cheap; it exits with 3 when its own delays affect a result. |  |
| [goodput-under-overload](decisions/goodput-under-overload.md) | 2027-01-10 | Producers follow a congestion signal, enqueues are refused at once or not at all, and a completion with `next` waits as new work. |  |
| [group-failure](decisions/group-failure.md) | 2027-01-10 | A group with a removed message ends as failed, in the one commit that used to finish it, and passes that on to the groups that wait for it. |  |
| [groups](decisions/groups.md) | 2027-01-08 | Detecting that a group has no message left, from counts in each partition and rounds of confirmation. |  |
| [growing-clusters](decisions/growing-clusters.md) | 2027-01-10 | Transfers of busy consumers follow the partition count, the pause between searches has a limit, and a slower machine loses weight in a busy cluster too. |  |
| [history-checker](decisions/history-checker.md) | 2027-01-08 | How the checker judges the promises from the clients' records alone, at the peak's rate. |  |
| [inherited-group](decisions/inherited-group.md) | 2027-01-10 | The task's partition puts its group into the follow-ups at the hand-over, for 2 µs and no call. |  |
| [inherited-roots](decisions/inherited-roots.md) | 2027-01-08 | A survivor that inherits more roots than its heap holds loads them in turn. |  |
| [inlining-and-young-size](decisions/inlining-and-young-size.md) | 2027-01-10 | Two JVM settings save 4 to 6% of a warm server's CPU time. Neither was kept: one slows a total crash, and the other gains 2% for less free heap. Nothing found brings `objects` near 0.60 ms. |  |
| [input-progress](decisions/input-progress.md) | 2027-01-10 | Heartbeats carry how far each server's loops have got. An expiry waits for that, for at most 30 s, and one pure function decides it. |  |
| [json-transcoding](decisions/json-transcoding.md) | 2027-01-10 | One table of fields translates between JSON and protobuf's binary encoding. Parsing takes about 40% less time, and a response is one buffer. |  |
| [key-expiry](decisions/key-expiry.md) | 2027-01-08 | Which clock measures a key's idle time, how idle keys are found and removed, and how history is kept. |  |
| [key-index](decisions/key-index.md) | 2027-01-08 | How key names are stored for sorted listings in each layout, and what that costs a cycle. |  |
| [key-prefetch](decisions/key-prefetch.md) | 2027-01-08 | A partition with a backlog acquires keys ahead of its workers. |  |
| [lasting-concurrency](decisions/lasting-concurrency.md) | 2027-01-10 | A moment with three open calls made a Java client connect to every server for 20 s. Ignoring such moments removes nine tenths of the handshakes of a fleet with two workers in each process. |  |
| [lease-suspension](decisions/lease-suspension.md) | 2027-01-08 | A client suspends a lease that lapses without a refusal, and loses it only once user code may have seen the lapse. |  |
| [leaving-a-bad-server](decisions/leaving-a-bad-server.md) | 2027-01-08 | How both libraries leave a frozen or unready server behind a load balancer. |  |
| [load-generator](decisions/load-generator.md) | 2027-01-08 | The design of the bench's generators, its measure of recovery and its search for the highest rate. | [generator-cost](decisions/generator-cost.md) |
| [local-rollback-evidence](decisions/local-rollback-evidence.md) | 2027-01-10 | Each server records its witness on its own disk, and a starting server tests the records that it finds before it serves. |  |
| [log-structured-roots](decisions/log-structured-roots.md) | 2027-01-08 | Shards, partitions and the catalog share one log-structured root, with one merge policy. | [paged-table](decisions/paged-table.md) (every entry in memory) |
| [log-tail](decisions/log-tail.md) | 2027-01-10 | A saturated loop checkpointed each root twice a second. A tail that follows the time saves a quarter of the written bytes, a third of the writes, and 4 to 21% of the CPU time near the highest rate. |  |
| [membership](decisions/membership.md) | 2027-01-08 | Routing while views disagree, broken links, a silent store and the failure timeout. |  |
| [migration-of-old-buckets](decisions/migration-of-old-buckets.md) | 2027-01-10 | A starting server closes a bucket from before 0.4.0 with one CAS on a member list that no running server has changed, and one package holds all that reads older data. |  |
| [moves-near-capacity](decisions/moves-near-capacity.md) | 2027-01-10 | A move costs about 100 MB of reads, so the rules that reacted to one second of delay saturated the cluster that they should relieve. Swaps and decreases now need longer evidence, and a weight returns early if the peers need it. |  |
| [one-side-serves](decisions/one-side-serves.md) | 2027-01-10 | The clocks object lists the serving addresses. A server without their quorum ends no lease, and stops once it sees another side run. This replaces six classes that negotiated expiries through the store. |  |
| [operating-runs](decisions/operating-runs.md) | 2027-01-10 | Each operator's call reuses a group's round, a queue's catalog entry or a key's lease, and only a delivery's worker and start time are added to the job cycle. |  |
| [order-and-limit](decisions/order-and-limit.md) | 2027-01-08 | A queue with `ordered_by_key` or `max_in_flight` has one partition; what that costs. |  |
| [outage-time](decisions/outage-time.md) | 2027-01-08 | A root's clock stops while no server can commit, so that a store outage expires no lease. | [expiry-rule](decisions/expiry-rule.md) (its grace periods) |
| [overlapping-next](decisions/overlapping-next.md) | 2027-01-08 | The `next` of a completion waits at its partition while the completion commits on the key. | [partition-state-machine](decisions/partition-state-machine.md) (how a `next` reaches the partition) |
| [owner-routing](decisions/owner-routing.md) | 2027-01-08 | Busy clients compute a root's owner and call it directly, and busy consumers follow a hint. |  |
| [packages-and-names](decisions/packages-and-names.md) | 2027-01-10 | `queue` and `cluster` have layered subpackages, backup is a module, and internal metaphors have technical names. |  |
| [paged-table](decisions/paged-table.md) | 2027-01-08 | Format 2 keeps free keys and waiting messages in paged rows, so that memory follows the work in progress. |  |
| [partition-locality](decisions/partition-locality.md) | 2027-01-08 | A task, its key and its worker stay on one server, so that fewer commands are forwarded. |  |
| [partition-state-machine](decisions/partition-state-machine.md) | 2027-01-10 | Deliveries are mutable rows of one table with checked transitions, and rules append effects to a buffer. That made the code easier to check, but not shorter, and saved little CPU time. |  |
| [peer-links](decisions/peer-links.md) | 2027-01-08 | One connection to each peer, with frames that leave on a tick, on as few threads as suffice. |  |
| [peer-safety](decisions/peer-safety.md) | 2027-01-08 | Servers cooperate only after they have proved that they share a bucket, and a forward expires in any buffer. |  |
| [phased-loops](decisions/phased-loops.md) | 2027-01-10 | A tick of 10 ms saves 18% of the loops' time in both layouts, and adds 10 to 30 ms to a task's wait. Longer ticks, fewer wake-ups and finer phases gain little more. |  |
| [placement](decisions/placement.md) | 2027-01-08 | A table of slots balances roots over servers and loops with the fewest moves. |  |
| [planted-bugs-with-directed-tests](decisions/planted-bugs-with-directed-tests.md) | 2027-01-09 | A planted bug that random seeds miss names a directed test. |  |
| [priorities](decisions/priorities.md) | 2027-01-08 | How priorities and attributes are stored and scheduled, at no cost to queues that do not use them. |  |
| [process-group-kill](decisions/process-group-kill.md) | 2027-01-08 | A watchdog process kills a command before its lease ends, even if the CLI is killed or frozen. |  |
| [production-worker](decisions/production-worker.md) | 2027-01-10 | Each queue keeps its own loops, which share slots. Isolated handlers run in reused, spawned processes, and the task stays in the worker. |  |
| [prompt-feature-level](decisions/prompt-feature-level.md) | 2027-01-10 | The server that replaces the last older one activates level 4 as it registers, and plain receipts have a nonce below that level too. |  |
| [proving-a-bucket](decisions/proving-a-bucket.md) | 2027-01-10 | `wayline prove` runs `doctor` and the checked workload on a user's bucket, and stops by the servers' own request counts before a budget is spent. |  |
| [python-client](decisions/python-client.md) | 2027-01-08 | The Python client's transport, failure detection and renewals while a handler holds the GIL. |  |
| [python-work-after-a-failure](decisions/python-work-after-a-failure.md) | 2027-01-10 | An exception, a loss or a cancellation ends the handler's work as a timeout does. The code that starts a thread tells work from a library's service, and a pool's users tell whether it may be terminated. |  |
| [queue-design](decisions/queue-design.md) | 2027-01-08 | Batched items replace one object for each message; the figures of both. |  |
| [receipt-nonce](decisions/receipt-nonce.md) | 2027-01-10 | A receipt carries a random number of the partition's load, so one that a rollback has undone settles nothing. |  |
| [recovery](decisions/recovery.md) | 2027-01-08 | How `recover` takes effect although reads of `format` and `alarm` lag. |  |
| [refusing-risky-stores](decisions/refusing-risky-stores.md) | 2027-01-10 | `init` and `doctor` need a flag for SeaweedFS and for a versioned bucket; everything that opens existing data only warns. |  |
| [remaining-limits](decisions/remaining-limits.md) | 2027-01-08 | Documented limits that a server or a library could prevent, and the verdict on each. |  |
| [request-id-scope](decisions/request-id-scope.md) | 2027-01-10 | Records name their operation, no ID is reserved in a second root, and only the catalog can refuse an operation on a whole queue as a conflict. |  |
| [request-routing](decisions/request-routing.md) | 2027-01-08 | A retry finds its request record whatever the queue's partition count has become. |  |
| [resharding-under-load](decisions/resharding-under-load.md) | 2027-01-10 | A copy of keys survives its owner and cannot starve, tasks follow their keys' present shards, and a large cluster grows before its load; 3 to 24 servers and back then lost no lease. |  |
| [restore-checks](decisions/restore-checks.md) | 2027-01-10 | A table says what a restore does with each stored field, and random chains of restores, recoveries and losses run under one pipeline. |  |
| [resumed-old-servers](decisions/resumed-old-servers.md) | 2027-01-08 | What a paused server of an older release can do when it resumes after an upgrade. | [migration-of-old-buckets](decisions/migration-of-old-buckets.md) |
| [rollback-detection](decisions/rollback-detection.md) | 2027-01-08 | A running server detects that the store went back by rewriting a witness object. |  |
| [s3-client](decisions/s3-client.md) | 2027-01-08 | Why Wayline has its own S3 client, with its CPU time against the AWS SDK's. |  |
| [s3-express](decisions/s3-express.md) | 2027-01-10 | A directory bucket gets sessions and commits at most every 20 ms, which saved 44% of the bill for 6 ms of wait. The real service is untested. |  |
| [saturated-matching](decisions/saturated-matching.md) | 2027-01-08 | Matching consumers to partitions without spending a saturated server's CPU time on transfers. |  |
| [schedules](decisions/schedules.md) | 2027-01-10 | The catalog stores each schedule, and sends its tasks through the outbox that groups use, in the commit that advances it. |  |
| [self-sizing-queues](decisions/self-sizing-queues.md) | 2027-01-08 | A queue sets its own partition count, and a retry still meets its request record. |  |
| [server-memory](decisions/server-memory.md) | 2027-01-08 | Memory for clients' data is reserved before it is used. |  |
| [server-return](decisions/server-return.md) | 2027-01-08 | A server that returns from an isolation takes its roots back in steps. |  |
| [server-security](decisions/server-security.md) | 2027-01-08 | Authentication and authorization happen in one place for all transports. |  |
| [server-transports](decisions/server-transports.md) | 2027-01-08 | gRPC, HTTP and peer frames share one port. |  |
| [shard-count](decisions/shard-count.md) | 2027-01-10 | Ranges of keys move between shards under load, by a copy and a short handover, so the count doubles and halves with the loops. |  |
| [shard-takeover](decisions/shard-takeover.md) | 2027-01-10 | Two thirds of a takeover's bytes were whole objects that were read ahead for single checkpoints. Read-ahead now follows the misses, and the lookups in a segment share their ranges. |  |
| [shared-limits](decisions/shared-limits.md) | 2027-01-10 | The catalog reserves each limit's units for partitions, which keep their quotas in memory and return them by ordered reports. A rate's burst includes the reserved tokens, so no quota needs an expiry. |  |
| [simulating-late-requests](decisions/simulating-late-requests.md) | 2027-01-08 | The simulation delivers requests, forwards and store writes that waited for minutes. |  |
| [simulation](decisions/simulation.md) | 2027-01-08 | The design of the deterministic simulation, and the bugs that it found. |  |
| [single-messages](decisions/single-messages.md) | 2027-01-08 | Listing, redriving and deleting single messages while they move between partitions. |  |
| [slot-table-publication](decisions/slot-table-publication.md) | 2027-01-10 | The table waited for a second without a change, which two joining servers never leave, so the same slots moved at each step of a weight; it now follows a second after the first change. |  |
| [slow-servers](decisions/slow-servers.md) | 2027-01-08 | A slow server judges itself, gives up its roots and sends its clients away. |  |
| [spreading-backlogs](decisions/spreading-backlogs.md) | 2027-01-08 | Batches and backlogs move to other partitions exactly once, with their IDs. |  |
| [status-page](decisions/status-page.md) | 2027-01-08 | Where the status page gets its history, and how the page and the runbook are tested. |  |
| [store-date-header](decisions/store-date-header.md) | 2027-01-10 | A starting server checks its wall clock against the Date header of the store's responses, not against listings. |  |
| [store-probe](decisions/store-probe.md) | 2027-01-08 | A starting server tests the store's conditional writes without trusting any read. |  |
| [store-routing](decisions/store-routing.md) | 2027-01-08 | A server refuses a list of store endpoints that differs from the bucket's. |  |
| [store-simulator](decisions/store-simulator.md) | 2027-01-08 | One store model serves the simulation and real processes, with a durable log for `wayline dev`. |  |
| [sudden-load](decisions/sudden-load.md) | 2027-01-08 | What a new queue needed to survive 300,000 workers that start at one partition. |  |
| [task-progress](decisions/task-progress.md) | 2027-01-10 | A key records which task wrote its intermediate checkpoint, so that only that message resumes from it. |  |
| [task-protocol](decisions/task-protocol.md) | 2027-01-08 | The steps of a task across its key and its partition, and five changes to the first design. |  |
| [tenant-flood](decisions/tenant-flood.md) | 2027-01-08 | Keeping one tenant's flood of enqueues from delaying the others. |  |
| [time-floor](decisions/time-floor.md) | 2027-01-10 | Each load of a root starts its new tokens and sequence numbers above the time, so an undetected rollback repeats none. |  |
| [tls-resumption](decisions/tls-resumption.md) | 2027-01-10 | The ticket key of TLS 1.3 is derived from the TLS files, so a failover's handshake costs a survivor about 0.3 ms in place of 1 ms. |  |
| [total-crash](decisions/total-crash.md) | 2027-01-10 | Admission took an outage's backlog for a rate, and kept producers away from idle servers; without that, a total crash in `packed` takes 10 to 12 s in place of 16. |  |
| [unique-ids](decisions/unique-ids.md) | 2027-01-08 | Unique IDs are paged rows of a queue's first partition. |  |
| [unsent-deliveries](decisions/unsent-deliveries.md) | 2027-01-08 | A delivery that reaches no consumer uses no attempt. |  |
| [unsequenced-task-counts](decisions/unsequenced-task-counts.md) | 2027-01-10 | The sequencer counts its delayed arrivals, so no count pauses producers, and `ordered_by_key` cannot be turned on while a queue has messages. |  |
| [update-queue-settings](decisions/update-queue-settings.md) | 2027-01-10 | The new operation `UpdateQueueSettings` keeps omitted settings, so a repeat is the same request and the clients read nothing first. |  |
| [upgrade-cleanup](decisions/upgrade-cleanup.md) | 2027-01-08 | Cleanup and memory while format 1 is converted. |  |
| [upload-checksums](decisions/upload-checksums.md) | 2027-01-10 | The start-up probe tests each endpoint with a wrong CRC32C, and uploads then omit the MD5 where that is refused. |  |
| [virtual-cpu](decisions/virtual-cpu.md) | 2027-01-08 | The job cycle's model charges CPU time on the virtual clock. |  |
| [warm-up](decisions/warm-up.md) | 2027-01-10 | A server that joins a busy cluster compiles its code on a private cluster in memory, is ready only at its full weight, and leaves gradually. |  |
| [weights-by-delay](decisions/weights-by-delay.md) | 2027-01-10 | A server's weight follows its queueing delay and its throughput; the rules on CPU percentages are gone. |  |
| [weights-in-a-full-cluster](decisions/weights-in-a-full-cluster.md) | 2027-01-10 | Near saturation, healthy servers lowered their weights and halved the goodput. A decrease now needs 10 s of evidence while the peers could not take the roots. |  |
| [withheld-messages-flag](decisions/withheld-messages-flag.md) | 2027-01-10 | The reply has `has_withheld_messages`, and the partition no longer probes keys to prove that none of them has just become free. |  |
| [witness-cost](decisions/witness-cost.md) | 2027-01-08 | A check of the witness takes one write, so that a quiet server's calls are not slowed. |  |
| [work-that-feeds-itself](decisions/work-that-feeds-itself.md) | 2027-01-10 | Two saturated servers read keys twice, moved consumers in circles and started jobs ahead of late completions. Removing that shortened a failover, but a cycle's cost hardly changed. |  |
| [young-generation](decisions/young-generation.md) | 2027-01-10 | A fixed third of the heap left a backlogged server no room for survivors, and caused a full collection every 5 s. The third is now a maximum. |  |

## Measurements

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [baseline-0.4.0](measurements/baseline-0.4.0.md) | 2027-01-10 | With the new generator, 2999cb35 sustained 8,455 cycles/s in `packed` on three servers of 2 cores, and 3,769 as a third of the fleet on 1 core each; its searches in `objects` and all its overloads were cut off and are missing. |  |
| [bench-fleet](measurements/bench-fleet.md) | 2027-01-08 | What the bench needed for 30,000 connections, stored tasks and suspended workers, and what those loads showed. |  |
| [bounded-memory](measurements/bounded-memory.md) | 2027-01-08 | Real servers with 1 GiB heaps under large buckets, and the memory estimates against heap histograms. |  |
| [changed-tests-review](measurements/changed-tests-review.md) | 2027-01-10 | A model that wrote none of the changes compared each changed test with its earlier form. Four were weaker; all are restored or replaced, and none was seen to hide a wrong answer. |  |
| [client-call-cost](measurements/client-call-cost.md) | 2027-01-08 | The CPU time of one client call against its roofline, and the attempts that gained nothing. |  |
| [cost-of-the-fixes-of-0.6.0](measurements/cost-of-the-fixes-of-0.6.0.md) | 2027-01-10 | No measurable CPU time. In `objects`, the wait p99 was 10 and 13% higher in the two undisturbed pairs. |  |
| [cycle-cpu](measurements/cycle-cpu.md) | 2027-01-08 | The changes that reduced a cycle's CPU time, with each one's effect, and those that were dropped. |  |
| [delayed-backlog-reads](measurements/delayed-backlog-reads.md) | 2027-01-10 | `DelayedBacklogTest` met its bound only by its seed. The bound is now an expected failure over seven seeds, and a looser one guards against a read for each message. |  |
| [earlier-releases](measurements/earlier-releases.md) | 2027-01-10 | The performance page as it was before release 0.5.0 was measured: releases 0.1.0 to 0.4.0, and early builds of 0.5.0. It has the only figures for memory, the interfaces and operating runs. |  |
| [fairness](measurements/fairness.md) | 2027-01-08 | Directed tests of fairness and resumption on the virtual clock, with their figures and the bugs that they found. |  |
| [fault-rows](measurements/fault-rows.md) | 2027-01-10 | The slow server and the failed calls were faults of the client; a failover still waits for reconnections, and a total crash for its enqueues. |  |
| [fleet-0-5](measurements/fleet-0-5.md) | 2027-01-10 | `packed` takes 0.46 ms of CPU time a cycle against 0.80, where the target is 0.30. `objects` met the limits in one run of three on each release. |  |
| [fleet-cpu](measurements/fleet-cpu.md) | 2027-01-08 | CPU time limits the fleet of 30,000 connections; the runs in both layouts. |  |
| [fleet-http](measurements/fleet-http.md) | 2027-01-08 | The cause of a 15 s stall with 30,000 HTTP clients, and the results after the changes. |  |
| [front-end-cpu](measurements/front-end-cpu.md) | 2027-01-10 | Decoding, the frontend and routing take 18% of a cycle, no method over 1.5%. Fewer copies saved 12% of the allocation and about 2% of the time; sockets and TLS cost as much again. |  |
| [highest-rate](measurements/highest-rate.md) | 2027-01-10 | Three servers of 2 cores carry 14,700 cycles/s within the limits, against an aim of 20,000. With the fleet's 30,000 TLS connections they fail at 11,200. Batched PostgreSQL is still faster. |  |
| [hot-lease](measurements/hot-lease.md) | 2027-01-08 | Order and hand-off rate with 3,000 waiters and 3,000 pollers on one key. |  |
| [independent-check-0-5-final](measurements/independent-check-0-5-final.md) | 2027-01-10 | One find, now fixed: a limit that changed from a rate to a concurrency missed the deliveries in flight. No data was lost under faults, in upgrades, or while the shard count rose and fell. |  |
| [independent-check-0-5](measurements/independent-check-0-5.md) | 2027-01-10 | Schedules lost tasks and follow-ups in `packed`, and the Python worker's child processes had four faults. The audit found no violation across logs and shard changes. |  |
| [independent-check](measurements/independent-check.md) | 2027-01-08 | The audits that models wrote from the documentation alone, with their findings and runs. |  |
| [light-load](measurements/light-load.md) | 2027-01-10 | A cycle is as fast as in 0.4.0, or faster. Follow-ups in `packed` on S3 Express had become three times as slow, because the relays' interval ignored the store's latency. |  |
| [manual-trial](measurements/manual-trial.md) | 2027-01-10 | A new user's scheduled pipeline gave the right report in both layouts, through a poison task and killed servers. |  |
| [memory-latency](measurements/memory-latency.md) | 2027-01-08 | Experiments that looked for one cause behind a flat CPU profile, and found none. |  |
| [objects-cycle](measurements/objects-cycle.md) | 2027-01-10 | Redirects, checks and relays made a quarter of the cycle's latency. The CPU time is flat, and its aim of 0.60 ms was not shown. |  |
| [operations-by-interface](measurements/operations-by-interface.md) | 2027-01-10 | With 100,000 groups or messages, every first page took under 0.6 s. Limits and schedules take one or two commits at any count. |  |
| [overload-decline](measurements/overload-decline.md) | 2027-01-08 | An unsuccessful search, on small clusters, for the cause of the decline of twelve overloaded servers. |  |
| [overload-trial](measurements/overload-trial.md) | 2027-01-09 | Whether holders keep their leases on twelve servers that share four CPUs. |  |
| [planted-bugs-0-5](measurements/planted-bugs-0-5.md) | 2027-01-10 | All 184 planted bugs are caught. Three escaped 400 random seeds and one its directed test, so each of those got a new or a wider test. |  |
| [postgres-comparison](measurements/postgres-comparison.md) | 2027-01-08 | The job cycle on PostgreSQL and on Wayline, with and without batches. |  |
| [real-stores](measurements/real-stores.md) | 2027-01-10 | The audit on Ceph, Azurite, MinIO and a simulated directory bucket; the peak on Ceph with kills; requests and bills for 300 and 30,000 workers. |  |
| [review-of-changed-tests-0-5](measurements/review-of-changed-tests-0-5.md) | 2027-01-10 | A review of each test and checker changed since 0.4.0 restored nine checks, none of which then found a bug, and left three gaps. |  |
| [review-of-changed-tests-rebuild](measurements/review-of-changed-tests-rebuild.md) | 2027-01-10 | Most changed tests are as strict as before. Two changes to the tests of network partitions hide regressions, and three smaller ones lose coverage. |  |
| [review](measurements/review.md) | 2027-01-08 | A model's review of changed fault tests, the S3 adapter, the transports and first use. |  |
| [scale](measurements/scale.md) | 2027-01-08 | Runs at ten and twenty times the peak, on up to 30 servers, and for one hour. |  |
| [server-speed](measurements/server-speed.md) | 2027-01-08 | The first roofline, and each bottleneck of the job cycle as it moved. |  |
| [store-requests-of-a-cycle](measurements/store-requests-of-a-cycle.md) | 2027-01-10 | A cycle makes 3.6 requests, and only 0.06 are waste. The store's side has no large item left that a server controls, and the cycle stays at 0.88 ms. |  |
| [table-cpu](measurements/table-cpu.md) | 2027-01-08 | The changes that reduced the CPU time of flushes, lookups and commits. |  |
| [ten-times-the-peak](measurements/ten-times-the-peak.md) | 2027-01-10 | Twelve separate servers carry 48,000 cycles/s within the limits and saturate near 75,000; 24 carry 96,000. Where their time goes, and what limits 100 servers and Amazon S3. | [twenty-times-the-peak](measurements/twenty-times-the-peak.md) |
| [total-crash-by-second](measurements/total-crash-by-second.md) | 2027-01-10 | Where the 17 s of a recovery go, and what did and did not shorten them. |  |
| [total-crash-cost](measurements/total-crash-cost.md) | 2027-01-09 | Recovery from a crash of all servers, in 0.4.0 against 0.3.0. |  |
| [total-crash-critical-path](measurements/total-crash-critical-path.md) | 2027-01-10 | Servers serve 4.5 s after the kill, and are then short of CPU time. The safe cuts of the waiting are worth 0.15 s, so `objects` still misses the limit of 12 s, and `packed` is near it. |  |
| [transport-cpu](measurements/transport-cpu.md) | 2027-01-08 | System calls and CPU time between a client's socket and the root, against their floor. |  |
| [twenty-times-the-peak](measurements/twenty-times-the-peak.md) | 2027-01-10 | No target holds on shared hosts. Twelve servers held 48,000 cycles/s on quiet ones, and only 32,000 on the final code on busy ones; 24 carried 104,000 outside the limits. Where their time goes, and what limits 100 servers and Amazon S3. |  |
| [two-servers-carry-the-fleet](measurements/two-servers-carry-the-fleet.md) | 2027-01-10 | The goal is missed. In `objects`, two survivors are saturated by ordinary cycles, and no change made those cheaper. In `packed`, a failover's wait p99 fell by 20 to 39%. |  |
| [where-the-time-goes](measurements/where-the-time-goes.md) | 2027-01-10 | The fleet's latency is a little over twice its limit, and is mostly the store's writes. Its CPU time is 3.7 times the limit in `packed` and 2.9 times in `objects`, evenly on all servers. |  |

## Bugs

### cli

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [cancelled-command-reported-as-success](bugs/cli/cancelled-command-reported-as-success.md) | 2027-01-10 | Such a command is reported with status 143. |  |
| [cli-argument-silently-lost](bugs/cli/cli-argument-silently-lost.md) | 2027-01-09 | The CLI exited with 0 after it had dropped or altered an argument |  |
| [cli-batch-closed-output-drops-rest](bugs/cli/cli-batch-closed-output-drops-rest.md) | 2027-01-09 | `enqueue-batch \| head` reported success after part of its input |  |
| [cli-batch-resume-replays-refusal](bugs/cli/cli-batch-resume-replays-refusal.md) | 2027-01-09 | A split `enqueue-batch` could not be resumed after a refusal |  |
| [cli-batch-slow-reader-expires-id](bugs/cli/cli-batch-slow-reader-expires-id.md) | 2027-01-09 | A slow reader of `enqueue-batch` made its request IDs expire |  |
| [cli-batch-split-by-empty-group](bugs/cli/cli-batch-split-by-empty-group.md) | 2027-01-09 | `enqueue-batch` split an input that fitted one request |  |
| [cli-closed-output-abandons-next](bugs/cli/cli-closed-output-abandons-next.md) | 2027-01-09 | `work --json` abandoned a message when its output was closed |  |
| [cli-closed-standard-input-crash](bugs/cli/cli-closed-standard-input-crash.md) | 2027-01-09 | The CLI crashed when its standard input was closed |  |
| [cli-command-inherits-shell-options](bugs/cli/cli-command-inherits-shell-options.md) | 2027-01-09 | A guarded command inherited bash's privileged mode |  |
| [cli-command-loses-variables](bugs/cli/cli-command-loses-variables.md) | 2027-01-09 | A command under `lease run` lost some of its environment | [command-subreaper](decisions/command-subreaper.md) |
| [cli-completion-state-unverified](bugs/cli/cli-completion-state-unverified.md) | 2027-01-09 | `queue complete` stored a checkpoint that was damaged in transit |  |
| [cli-dangling-output-link](bugs/cli/cli-dangling-output-link.md) | 2027-01-09 | A job whose output was a dangling link was committed without it |  |
| [cli-empty-input-replaces-state](bugs/cli/cli-empty-input-replaces-state.md) | 2027-01-09 | An empty pipe erased a checkpoint, and an empty key made a plain message |  |
| [cli-exit-interrupts-cache-recording](bugs/cli/cli-exit-interrupts-cache-recording.md) | 2027-01-09 | The CLI's class cache was sometimes not recorded |  |
| [cli-grace-period-cut-short](bugs/cli/cli-grace-period-cut-short.md) | 2027-01-09 | The children of a shell script got no grace period |  |
| [cli-held-false-lists-all](bugs/cli/cli-held-false-lists-all.md) | 2027-01-09 | `key list --held=false` listed every key |  |
| [cli-kill-order-after-pid-wrap](bugs/cli/cli-kill-order-after-pid-wrap.md) | 2027-01-09 | The CLI killed process groups in the wrong order after process IDs wrapped around |  |
| [cli-nested-command-not-suspended](bugs/cli/cli-nested-command-not-suspended.md) | 2027-01-09 | The command of a nested `lease run` ran beside the outer key's next holder |  |
| [cli-process-escapes-guards](bugs/cli/cli-process-escapes-guards.md) | 2027-01-09 | Open: a process of a command can outlive its lease | [command-subreaper](decisions/command-subreaper.md) |
| [cli-service-stop-kills-command](bugs/cli/cli-service-stop-kills-command.md) | 2027-01-09 | SIGTERM to every process of `work` killed the command and counted the attempt |  |
| [cli-split-batch-reorders-tasks](bugs/cli/cli-split-batch-reorders-tasks.md) | 2027-01-09 | A split `enqueue-batch` reordered the tasks of a key |  |
| [cli-state-repeat-exits-85](bugs/cli/cli-state-repeat-exits-85.md) | 2027-01-09 | The repeat of an unknown state write exited with 85 |  |
| [cli-temporary-files-age](bugs/cli/cli-temporary-files-age.md) | 2027-01-09 | A cleaner of temporary files killed a healthy command |  |
| [cli-unkillable-command](bugs/cli/cli-unkillable-command.md) | 2027-01-09 | The CLI released the lease of a command that it could not kill |  |
| [cli-work-wait-exits-early](bugs/cli/cli-work-wait-exits-early.md) | 2027-01-09 | `work --wait` lost its consumers one by one, and exited early |  |
| [cli-work-wait-kills-job](bugs/cli/cli-work-wait-kills-job.md) | 2027-01-09 | `work --wait --concurrency` killed its commands in an outage |  |
| [emptied-tmpdir-loses-result](bugs/cli/emptied-tmpdir-loses-result.md) | 2027-01-10 | The name of a command's private directory starts with a dot. |  |
| [exit-waits-for-a-reused-process-id](bugs/cli/exit-waits-for-a-reused-process-id.md) | 2027-01-10 | `wayline dev` waited for a process that had reused a dead server's ID |  |
| [filter-under-timeout-killed](bugs/cli/filter-under-timeout-killed.md) | 2027-01-10 | `work` killed the output filter of a step under `timeout` | [named-pipe-filter-killed](bugs/cli/named-pipe-filter-killed.md) (what remains) |
| [filter-with-closed-pipe-killed](bugs/cli/filter-with-closed-pipe-killed.md) | 2027-01-10 | A process that was seen reading a pipe, or names one in its arguments, is an output filter. |  |
| [helper-with-input-pipe-holds-job](bugs/cli/helper-with-input-pipe-holds-job.md) | 2027-01-10 | Such a helper cannot be told from an output filter that is waiting. |  |
| [helper-without-pipe-holds-job](bugs/cli/helper-without-pipe-holds-job.md) | 2027-01-10 | A subshell's arguments do not make it an output filter, and every thread is checked for a blocked open. |  |
| [inspect-empty-name](bugs/cli/inspect-empty-name.md) | 2027-01-09 | `wayline inspect object ""` printed a stack trace |  |
| [keyless-command-inherits-outer-key](bugs/cli/keyless-command-inherits-outer-key.md) | 2027-01-10 | The key's variables are removed from a command's environment first. |  |
| [launcher-inherits-glob-options](bugs/cli/launcher-inherits-glob-options.md) | 2027-01-09 | The launcher failed with the caller's `noglob` or `failglob` |  |
| [launcher-replaces-variables](bugs/cli/launcher-replaces-variables.md) | 2027-01-09 | The launcher replaced exported variables |  |
| [listing-omits-delivered-message](bugs/cli/listing-omits-delivered-message.md) | 2027-01-10 | Open. The command lists the messages in flight before the ready ones, so one that is delivered in between is in neither list. |  |
| [message-file-array-name](bugs/cli/message-file-array-name.md) | 2027-01-09 | A message file accepted `"key": [""]` |  |
| [message-file-boolean-name](bugs/cli/message-file-boolean-name.md) | 2027-01-09 | A message file accepted `"unique_id": false` |  |
| [message-listed-twice](bugs/cli/message-listed-twice.md) | 2027-01-10 | The command drops a message that an earlier state's listing had, and lists the ready messages last. |  |
| [named-pipe-filter-killed](bugs/cli/named-pipe-filter-killed.md) | 2027-01-10 | A process that has a named pipe open only for reading is now an output filter. |  |
| [output-filter-killed](bugs/cli/output-filter-killed.md) | 2027-01-10 | The CLI now waits for the processes that read a command's pipes, and names the others that it kills. | [filter-under-timeout-killed](bugs/cli/filter-under-timeout-killed.md) (the rule on process groups) |
| [signal-at-command-start-hangs](bugs/cli/signal-at-command-start-hangs.md) | 2027-01-10 | The guard's files are read without a channel, which fails on an interrupted thread. |  |
| [tmpdir-ignored](bugs/cli/tmpdir-ignored.md) | 2027-01-10 | A command's checkpoints and the CLI's copies go under `TMPDIR`. |  |
| [work-handed-to-another-thread](bugs/cli/work-handed-to-another-thread.md) | 2027-01-10 | A failed handler's work outlived its key after a hand-off |  |
| [worker-starts-task-after-stop](bugs/cli/worker-starts-task-after-stop.md) | 2027-01-09 | `work` and the Java worker started a task after their stop |  |

### cluster

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [closed-roots-stay-in-heap](bugs/cluster/closed-roots-stay-in-heap.md) | 2027-01-10 | Closed roots stayed in the heap, uncounted |  |
| [corrected-clock-shortens-delay](bugs/cluster/corrected-clock-shortens-delay.md) | 2027-01-09 | A slow clock that was corrected during a restart shortened delays | [store-date-header](decisions/store-date-header.md) |
| [cut-off-server-raises-level](bugs/cluster/cut-off-server-raises-level.md) | 2027-01-10 | A cut-off server raises the feature level, and ends the older majority |  |
| [doublings-multiply-request-records](bugs/cluster/doublings-multiply-request-records.md) | 2027-01-10 | Each doubling of the shard count doubled the request records |  |
| [fast-clock-without-saved-time](bugs/cluster/fast-clock-without-saved-time.md) | 2027-01-09 | A fast wall clock ended delays in a bucket without a saved cluster time | [store-date-header](decisions/store-date-header.md) |
| [one-fast-clock-ends-delays](bugs/cluster/one-fast-clock-ends-delays.md) | 2027-01-09 | One server with a fast clock advanced a running cluster's time |  |
| [overload-starves-a-shard](bugs/cluster/overload-starves-a-shard.md) | 2027-01-10 | A general overload starved a shard for minutes |  |
| [refusal-hidden-by-stack-traces](bugs/cluster/refusal-hidden-by-stack-traces.md) | 2027-01-09 | Stack traces hid why a server had refused its bucket |  |
| [replaced-forwards-follow-the-root](bugs/cluster/replaced-forwards-follow-the-root.md) | 2027-01-09 | Copies of a forward accumulated while views flapped |  |
| [restart-recovers-clock-lag](bugs/cluster/restart-recovers-clock-lag.md) | 2027-01-09 | A restart counted the cluster time's lag as downtime |  |
| [slow-writes-move-roots](bugs/cluster/slow-writes-move-roots.md) | 2027-01-09 | Servers kept exchanging their roots while every write took over 1.2 s |  |
| [uncaught-exception-stops-root](bugs/cluster/uncaught-exception-stops-root.md) | 2027-01-09 | An exception outside a root's rules can stop the root |  |
| [upgrade-stores-unknown-field](bugs/cluster/upgrade-stores-unknown-field.md) | 2027-01-09 | During the upgrade, a new server stored a field that 0.3.0 refuses |  |
| [work-late-after-slower-start](bugs/cluster/work-late-after-slower-start.md) | 2027-01-09 | Work was more than 3 s late after a server's start |  |
| [wrong-clock-shortens-delays](bugs/cluster/wrong-clock-shortens-delays.md) | 2027-01-09 | A restart with a wrong wall clock shortened delays | [store-date-header](decisions/store-date-header.md) |

### groups

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [cancelled-follow-up-arrives-after-retention](bugs/groups/cancelled-follow-up-arrives-after-retention.md) | 2027-01-10 | A cancelled group no longer ends by time while it has a message in transit. |  |
| [cancelled-group-ends-despite-hold](bugs/groups/cancelled-group-ends-despite-hold.md) | 2027-01-09 | A cancelled group's messages were delivered after 14 days |  |
| [cancelled-stage-blocks-next-group](bugs/groups/cancelled-stage-blocks-next-group.md) | 2027-01-09 | A cancelled group kept the next group from finishing |  |
| [conflict-releases-applied-hold](bugs/groups/conflict-releases-applied-hold.md) | 2027-01-09 | The retry of an applied completion was refused |  |
| [created-group-not-found](bugs/groups/created-group-not-found.md) | 2027-01-09 | An enqueue after `CreateGroup` got `NOT_FOUND` |  |
| [damaged-group-follow-ups-silent](bugs/groups/damaged-group-follow-ups-silent.md) | 2027-01-09 | A group with damaged follow-ups stayed closed, and no call said why |  |
| [edited-receipt](bugs/groups/edited-receipt.md) | 2027-01-09 | An edited receipt added to a closed group, and revealed a foreign key's token |  |
| [group-default-priority](bugs/groups/group-default-priority.md) | 2027-01-09 | A repeated `CreateGroup` was refused for stating the default priority |  |
| [group-retry-has-present-status](bugs/groups/group-retry-has-present-status.md) | 2027-01-09 | A retried group call returns the present status |  |
| [groups-finish-after-rollback-or-upgrade](bugs/groups/groups-finish-after-rollback-or-upgrade.md) | 2027-01-10 | Three of the four remaining cases now fail the group; an old unique ID's group was never stored. |  |
| [interrupted-purge-delays-groups](bugs/groups/interrupted-purge-delays-groups.md) | 2027-01-10 | A purge reserves only the groups whose failure can send follow-ups to the purged queue. |  |
| [old-unique-id-in-another-group](bugs/groups/old-unique-id-in-another-group.md) | 2027-01-10 | A duplicate of an ID without a stored group is compared with its original, if the first partition still has that. The other ways in which a group finishes without its work have no evidence, except two. |  |
| [purge-removes-failure-follow-up](bugs/groups/purge-removes-failure-follow-up.md) | 2027-01-10 | A partition reserves the groups that a purge has hit until that purge has reached every partition. |  |
| [recreate-stale-status](bugs/groups/recreate-stale-status.md) | 2027-01-09 | A repeated `CreateGroup` returned an outdated status |  |
| [recreated-group-finishes-early](bugs/groups/recreated-group-finishes-early.md) | 2027-01-09 | A group that was created again after a recovery finished early |  |
| [recreated-group-with-only-duplicates](bugs/groups/recreated-group-with-only-duplicates.md) | 2027-01-10 | After a recovery, a duplicate unique ID now joins its group, so a group that was lost and created again waits for the originals in partition 0. | [groups-finish-after-rollback-or-upgrade](bugs/groups/groups-finish-after-rollback-or-upgrade.md) |
| [refused-completion-keeps-hold](bugs/groups/refused-completion-keeps-hold.md) | 2027-01-09 | A refused completion kept a closed group from finishing |  |
| [status-page-counts-removed-messages](bugs/groups/status-page-counts-removed-messages.md) | 2027-01-10 | A group's progress has only its done and skipped messages. |  |

### java

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [dns-cache-fences-holders](bugs/java/dns-cache-fences-holders.md) | 2027-01-09 | The JVM's DNS cache fenced holders after the servers had moved |  |
| [download-ignores-granted-state](bugs/java/download-ignores-granted-state.md) | 2027-01-10 | It falls back to the state that came with the task. |  |
| [enqueue-window-overflows-stack](bugs/java/enqueue-window-overflows-stack.md) | 2027-01-10 | Waiting enqueues are sent in a loop, not by recursion. |  |
| [enqueues-delay-renewals](bugs/java/enqueues-delay-renewals.md) | 2027-01-10 | Renewals overtake the requests that wait for the connection. |  |
| [executor-subprocess-outlives-exception](bugs/java/executor-subprocess-outlives-exception.md) | 2027-01-10 | Open. The worker waits for the subprocess and holds the key, but does not kill it. |  |
| [java-checkpoint-stale](bugs/java/java-checkpoint-stale.md) | 2027-01-09 | `Checkpoint.getState` returned the state of the grant after a newer write |  |
| [java-completion-state-unverified](bugs/java/java-completion-state-unverified.md) | 2027-01-09 | A small checkpoint in a Java completion had no checksum |  |
| [java-download-onto-read-only-file](bugs/java/java-download-onto-read-only-file.md) | 2027-01-09 | `downloadState` could not replace a read-only file |  |
| [java-drain-expires-completing-task](bugs/java/java-drain-expires-completing-task.md) | 2027-01-09 | `Worker.drain` made a dead letter of a task whose handler had succeeded |  |
| [java-fenced-ack-leaks-next](bugs/java/java-fenced-ack-leaks-next.md) | 2027-01-09 | A fenced ack leaked the next message in the Java client |  |
| [java-invalid-host-name-hangs](bugs/java/java-invalid-host-name-hangs.md) | 2027-01-09 | A host name with an underscore hung calls of the Java client |  |
| [java-long-wait-ends-in-outage](bugs/java/java-long-wait-ends-in-outage.md) | 2027-01-09 | A long wait ended in an outage of over a minute |  |
| [java-mismatched-key-loaded](bugs/java/java-mismatched-key-loaded.md) | 2027-01-09 | The Java client loaded a certificate with the key of another |  |
| [java-nack-lost-in-outage](bugs/java/java-nack-lost-in-outage.md) | 2027-01-09 | A failure lost its retry delay and error in an outage |  |
| [java-proxy-status-reported-not-applied](bugs/java/java-proxy-status-reported-not-applied.md) | 2027-01-09 | The Java client took a proxy's HTTP status for a refusal |  |
| [java-reconnection-delays-third-server](bugs/java/java-reconnection-delays-third-server.md) | 2027-01-09 | With two of three servers frozen, the Java client took up to 11 s to reach the third |  |
| [java-repeated-update-conflicts](bugs/java/java-repeated-update-conflicts.md) | 2027-01-09 | The repeat of an applied `updateSettings` was refused as a conflict | [update-queue-settings](decisions/update-queue-settings.md) |
| [java-retrying-proxy-duplicates](bugs/java/java-retrying-proxy-duplicates.md) | 2027-01-09 | A Java call could be applied twice behind a proxy that retries |  |
| [java-rotated-token-fails-transfers](bugs/java/java-rotated-token-fails-transfers.md) | 2027-01-09 | A rotated bearer token broke the state transfers of a running Java client |  |
| [java-slow-link-enqueue-never-ends](bugs/java/java-slow-link-enqueue-never-ends.md) | 2027-01-09 | A large request never arrived over a slow link |  |
| [java-slow-upload-never-ends](bugs/java/java-slow-upload-never-ends.md) | 2027-01-09 | A state upload failed on a slow link |  |
| [java-state-wait-blocks-failover](bugs/java/java-state-wait-blocks-failover.md) | 2027-01-09 | An open `awaitState` kept a Java client on a silent server |  |
| [java-stop-abandons-dequeue](bugs/java/java-stop-abandons-dequeue.md) | 2027-01-09 | A graceful stop used attempts of tasks that no handler saw |  |
| [java-surrogate-names-collide](bugs/java/java-surrogate-names-collide.md) | 2027-01-09 | The Java client mapped different names to one |  |
| [java-worker-on-closed-client](bugs/java/java-worker-on-closed-client.md) | 2027-01-09 | A Java worker never stopped after its client was closed |  |
| [request-ids-without-a-time](bugs/java/request-ids-without-a-time.md) | 2027-01-10 | The fallback for servers of 0.1.0 is deleted. |  |
| [shared-pool-halts-worker](bugs/java/shared-pool-halts-worker.md) | 2027-01-10 | A thread with a pool's frame is a pool's, whatever its factory wraps around it. |  |
| [shared-thread-factory-outlives-key](bugs/java/shared-thread-factory-outlives-key.md) | 2027-01-10 | Its threads are in another thread group, and no fix was found that waits only for the handler's. |  |
| [thread-subprocess-survives-loss](bugs/java/thread-subprocess-survives-loss.md) | 2027-01-10 | A thread is found in `/proc` by its CPU time, and an ended executor's subprocesses are the handler's. |  |
| [waits-for-sibling-service](bugs/java/waits-for-sibling-service.md) | 2027-01-10 | A process that the JVM's own parent may have started is awaited only for the kill delay. |  |

### keys

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [corrected-retention](bugs/keys/corrected-retention.md) | 2027-01-09 | A corrected retention kept the mistaken one's delay |  |
| [expiry-under-waiting-task](bugs/keys/expiry-under-waiting-task.md) | 2027-01-09 | A key expired under its waiting task |  |
| [hidden-versions-never-freed](bugs/keys/hidden-versions-never-freed.md) | 2027-01-09 | Versions that were kept during an outage of the catalog were never freed |  |
| [key-scan-trusts-listing](bugs/keys/key-scan-trusts-listing.md) | 2027-01-09 | The scan for older keys trusted one listing, and skipped damaged roots |  |
| [late-write-expires-early](bugs/keys/late-write-expires-early.md) | 2027-01-09 | A write on an overdue lease expired within seconds |  |
| [resumed-old-server-hides-keys](bugs/keys/resumed-old-server-hides-keys.md) | 2027-01-09 | A resumed server of 0.2.0 granted keys that no listing had |  |
| [stale-history-count](bugs/keys/stale-history-count.md) | 2027-01-09 | A stale `history_count` lost history |  |
| [stale-index-root](bugs/keys/stale-index-root.md) | 2027-01-09 | One stale read of an index root blocked listings for 12 minutes |  |
| [stalled-write-expires-early](bugs/keys/stalled-write-expires-early.md) | 2027-01-09 | A write whose commit stalled expired as soon as it was acknowledged |  |

### leases

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [blocked-renewal-loses-lease](bugs/leases/blocked-renewal-loses-lease.md) | 2027-01-09 | A server expired leases whose renewals waited at another server |  |
| [chosen-waiter-ids-lose-order](bugs/leases/chosen-waiter-ids-lose-order.md) | 2027-01-09 | Waiters with chosen IDs change their order at a failover |  |
| [claim-verified-only-once](bugs/leases/claim-verified-only-once.md) | 2027-01-09 | A key stayed leased to nobody after its verified claim was withdrawn |  |
| [cpu-overload-fences-holders](bugs/leases/cpu-overload-fences-holders.md) | 2027-01-09 | CPU overload fences healthy holders |  |
| [crash-restarts-long-lease](bugs/leases/crash-restarts-long-lease.md) | 2027-01-09 | A crash of all servers lost the time since the last grant |  |
| [departed-waiters-fill-limit](bugs/leases/departed-waiters-fill-limit.md) | 2027-01-09 | Waiters that had given up filled the limit of waiters |  |
| [descriptor-limit-fences-holders](bugs/leases/descriptor-limit-fences-holders.md) | 2027-01-09 | A server without file descriptors fences healthy holders |  |
| [expiries-wait-in-series](bugs/leases/expiries-wait-in-series.md) | 2027-01-10 | Two expiries in one root waited 30 s each |  |
| [expiry-late-after-restart](bugs/leases/expiry-late-after-restart.md) | 2027-01-09 | A dead holder's key expired a whole retention late |  |
| [frozen-candidates-block-reconnection](bugs/leases/frozen-candidates-block-reconnection.md) | 2027-01-10 | Handshakes with a frozen server blocked the reconnection |  |
| [isolated-server-expires-held-leases](bugs/leases/isolated-server-expires-held-leases.md) | 2027-01-09 | A server without peer links expired the leases of healthy holders |  |
| [live-holder-gets-no-grace](bugs/leases/live-holder-gets-no-grace.md) | 2027-01-09 | A live holder got no time to renew after three kinds of fault |  |
| [move-reorders-waiters](bugs/leases/move-reorders-waiters.md) | 2027-01-10 | After a load by which keys leave or arrive, a shard collects the waiters' calls for 500 ms before it grants a key to one. |  |
| [moved-key-gets-no-grace-in-a-stall](bugs/leases/moved-key-gets-no-grace-in-a-stall.md) | 2027-01-10 | A long stall that begins in the grace period of a change of owners also delays the deadlines of that period. |  |
| [new-server-fences-holders](bugs/leases/new-server-fences-holders.md) | 2027-01-09 | A new server without contact ended the leases that its peers renewed |  |
| [one-way-link-fences-holders](bugs/leases/one-way-link-fences-holders.md) | 2027-01-09 | A link that never worked in one direction had holders fenced |  |
| [outage-in-partition-fences-holders](bugs/leases/outage-in-partition-fences-holders.md) | 2027-01-09 | A store outage during a partition fenced holders |  |
| [overdue-lease-suppresses-write-pause](bugs/leases/overdue-lease-suppresses-write-pause.md) | 2027-01-09 | An overdue lease suppressed the write pause |  |
| [overfull-survivor-refuses-renewals](bugs/leases/overfull-survivor-refuses-renewals.md) | 2027-01-09 | An overfull survivor refuses renewals |  |
| [punctual-waiter-skipped](bugs/leases/punctual-waiter-skipped.md) | 2027-01-09 | Punctual waiters lost their turn after another had given up |  |
| [relayed-renewal-gets-no-grace](bugs/leases/relayed-renewal-gets-no-grace.md) | 2027-01-09 | A relayed renewal that was held up just before the deadline got no grace period |  |
| [renewal-lost-before-deadline](bugs/leases/renewal-lost-before-deadline.md) | 2027-01-09 | A renewal that was lost just before the deadline got no grace period |  |
| [restart-in-partition-fences-holders](bugs/leases/restart-in-partition-fences-holders.md) | 2027-01-09 | A server that restarted during a partition had its holders fenced |  |
| [stale-members-delay-expiry](bugs/leases/stale-members-delay-expiry.md) | 2027-01-09 | A stale member list delayed expiries by 6 s |  |
| [waiter-on-stale-owner](bugs/leases/waiter-on-stale-owner.md) | 2027-01-09 | A waiter on a stale owner learns of a release late |  |
| [waiters-refused-while-servers-join](bugs/leases/waiters-refused-while-servers-join.md) | 2027-01-09 | Lease waiters were refused, and lost their order, while servers joined |  |
| [write-pause-expires-short-leases](bugs/leases/write-pause-expires-short-leases.md) | 2027-01-09 | The write pause expired short leases |  |

### python

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [cancel-pauses-worker](bugs/python/cancel-pauses-worker.md) | 2027-01-10 | A cancelled task does not count toward the pause after failures. |  |
| [eventlet-has-no-poll](bugs/python/eventlet-has-no-poll.md) | 2027-01-10 | The check of an idle connection falls back to `select`. |  |
| [failed-coroutines-resume](bugs/python/failed-coroutines-resume.md) | 2027-01-10 | The tasks of a loop that is not running are cancelled after a failure. |  |
| [follow-ups-in-object-dropped](bugs/python/follow-ups-in-object-dropped.md) | 2027-01-10 | The check for nested follow-ups looks into objects of any class. |  |
| [forks-inherit-sigterm-handler](bugs/python/forks-inherit-sigterm-handler.md) | 2027-01-10 | A handler's forks get the default action for SIGTERM. |  |
| [frozen-worker-subprocess-runs-on](bugs/python/frozen-worker-subprocess-runs-on.md) | 2027-01-10 | The backup process stops a frozen worker's subprocesses. |  |
| [gevent-locks-exclude-nothing](bugs/python/gevent-locks-exclude-nothing.md) | 2027-01-10 | Under gevent, the client uses gevent's lock. |  |
| [gevent-pipe-blocks-hub](bugs/python/gevent-pipe-blocks-hub.md) | 2027-01-10 | The worker's end of the pipe to a handler's process yields to other greenlets. |  |
| [gevent-pool-jobs-outlive-key](bugs/python/gevent-pool-jobs-outlive-key.md) | 2027-01-10 | Greenlets that a pool's `map` spawns, and jobs of gevent's thread pool, are the handler's work. |  |
| [gevent-process-isolation](bugs/python/gevent-process-isolation.md) | 2027-01-10 | The pipe to a handler's process is set to blocking. |  |
| [gevent-returned-greenlet](bugs/python/gevent-returned-greenlet.md) | 2027-01-10 | Greenlets and gevent's `AsyncResult` count as futures. |  |
| [group-sigterm-kills-forks](bugs/python/group-sigterm-kills-forks.md) | 2027-01-10 | A handler's forks keep the worker's SIGTERM handler, and `terminate` ends them by a second signal. |  |
| [idle-loops-exhaust-descriptors](bugs/python/idle-loops-exhaust-descriptors.md) | 2027-01-10 | A loop no longer keeps its thread's list of children open. |  |
| [infinite-timeout-breaks-enqueue](bugs/python/infinite-timeout-breaks-enqueue.md) | 2027-01-10 | The wait for an enqueue's slot no longer subtracts infinities. |  |
| [injector-fails-in-child](bugs/python/injector-fails-in-child.md) | 2027-01-10 | The worker's process calls an injector that raises in the child. |  |
| [installed-application-threads-untracked](bugs/python/installed-application-threads-untracked.md) | 2027-01-10 | The handler's package under `python -m`, and the others of its distribution, count as the application. |  |
| [pool-job-outlives-frozen-worker](bugs/python/pool-job-outlives-frozen-worker.md) | 2027-01-10 | Open. The backup process does not find a pool's worker or a spawned `Process`. |  |
| [process-commits-other-tasks-file](bugs/python/process-commits-other-tasks-file.md) | 2027-01-10 | A handler's process is reused only after its task's completion. |  |
| [process-differs-from-thread](bugs/python/process-differs-from-thread.md) | 2027-01-10 | Permanent errors, spans, views and `with task:` work in a child process. |  |
| [process-mismatches-replies](bugs/python/process-mismatches-replies.md) | 2027-01-10 | A child exchanges each call on a thread of its own, and cancels one that is interrupted. |  |
| [process-orphan-beside-retry](bugs/python/process-orphan-beside-retry.md) | 2027-01-10 | The session of a handler's process counts as its work. |  |
| [process-start-uses-attempt](bugs/python/process-start-uses-attempt.md) | 2027-01-10 | A child imports the handler before the task's timer starts. |  |
| [python-313-refuses-authority](bugs/python/python-313-refuses-authority.md) | 2027-01-09 | Python 3.13 refused a CA that the servers and the CLI accept |  |
| [python-314-interrupt-leaks-lock](bugs/python/python-314-interrupt-leaks-lock.md) | 2027-01-09 | On Python 3.14, `task_timeout` or `grace_period` deadlocked a worker |  |
| [python-aio-cancel-abandons-completion](bugs/python/python-aio-cancel-abandons-completion.md) | 2027-01-09 | A cancelled asyncio worker neither completed nor refunded a task |  |
| [python-blocked-handler-refunded-late](bugs/python/python-blocked-handler-refunded-late.md) | 2027-01-09 | Open: a handler that blocks on a thread is refunded late |  |
| [python-cancelled-download](bugs/python/python-cancelled-download.md) | 2027-01-09 | A cancelled asyncio download replaced its file later |  |
| [python-certificate-behind-load-balancer](bugs/python/python-certificate-behind-load-balancer.md) | 2027-01-09 | One wrong certificate behind a load balancer ended a Python worker |  |
| [python-certificate-refusal-ends-worker](bugs/python/python-certificate-refusal-ends-worker.md) | 2027-01-09 | One wrong certificate and an outage ended every Python worker |  |
| [python-close-keeps-late-grant](bugs/python/python-close-keeps-late-grant.md) | 2027-01-09 | A closed asyncio client kept a late lease or delivery |  |
| [python-collected-lease-skips-callback](bugs/python/python-collected-lease-skips-callback.md) | 2027-01-09 | A garbage-collected lease expired without its loss callback |  |
| [python-completion-state-unverified](bugs/python/python-completion-state-unverified.md) | 2027-01-09 | A small checkpoint in a Python completion had no checksum |  |
| [python-damaged-value-unavailable](bugs/python/python-damaged-value-unavailable.md) | 2027-01-09 | Python reported a damaged large checkpoint as unavailable |  |
| [python-empty-token-file](bugs/python/python-empty-token-file.md) | 2027-01-09 | A token file that was empty during its rewrite ended a Python worker |  |
| [python-exec-orphans-backup-process](bugs/python/python-exec-orphans-backup-process.md) | 2027-01-09 | After `os.execv`, the backup process extended the abandoned task for ever |  |
| [python-failed-reload-never-retried](bugs/python/python-failed-reload-never-retried.md) | 2027-01-09 | The Python client never retried a failed reload of its credentials |  |
| [python-fork-hangs-worker-start](bugs/python/python-fork-hangs-worker-start.md) | 2027-01-09 | `run_worker` hung at its start when another thread created a process pool |  |
| [python-frame-read-deadlock](bugs/python/python-frame-read-deadlock.md) | 2027-01-09 | `task_timeout` could freeze a worker on Python 3.11 |  |
| [python-gather-cancel-no-refund](bugs/python/python-gather-cancel-no-refund.md) | 2027-01-09 | Ctrl-C on asyncio workers under `gather` lost refunds |  |
| [python-gil-plain-lease](bugs/python/python-gil-plain-lease.md) | 2027-01-10 | A detached backup process, shared by all clients with equal settings, renews leases and tasks while their holder is stalled. |  |
| [python-gil-short-stalls](bugs/python/python-gil-short-stalls.md) | 2027-01-09 | Many short holds of the GIL made dead letters of other loops' tasks |  |
| [python-gil-sibling-loop](bugs/python/python-gil-sibling-loop.md) | 2027-01-09 | While one handler held the GIL, other loops' tasks became dead letters |  |
| [python-grace-period-ignores-upload](bugs/python/python-grace-period-ignores-upload.md) | 2027-01-09 | Python's `grace_period` did not end the upload of a returned checkpoint |  |
| [python-grace-period-starts-late](bugs/python/python-grace-period-starts-late.md) | 2027-01-09 | A task that arrived after `stop` got a whole grace period |  |
| [python-idle-worker-ignores-stop](bugs/python/python-idle-worker-ignores-stop.md) | 2027-01-09 | An idle Python worker ignored `stop` during an outage |  |
| [python-interrupt-closes-loop-without-refund](bugs/python/python-interrupt-closes-loop-without-refund.md) | 2027-01-09 | An interrupt inside an asyncio handler lost the other workers' refunds |  |
| [python-interrupt-drops-next-task](bugs/python/python-interrupt-drops-next-task.md) | 2027-01-09 | Ctrl-C dropped the task that came with the last completion |  |
| [python-interrupt-drops-polled-task](bugs/python/python-interrupt-drops-polled-task.md) | 2027-01-09 | Ctrl-C dropped the task that a poll had just returned |  |
| [python-interrupted-write-replaces-handlers](bugs/python/python-interrupted-write-replaces-handlers.md) | 2027-01-09 | A write replaced that of the signal handler which had interrupted it |  |
| [python-invalid-token-is-unknown](bugs/python/python-invalid-token-is-unknown.md) | 2027-01-09 | Python reported an invalid token as an unknown outcome |  |
| [python-joined-thread-outlives-key](bugs/python/python-joined-thread-outlives-key.md) | 2027-01-10 | A timeout inside `Thread.join` freed the key while the thread ran |  |
| [python-keyless-read-state](bugs/python/python-keyless-read-state.md) | 2027-01-09 | `read_state` failed for a message without a key |  |
| [python-lease-read-state-stale](bugs/python/python-lease-read-state-stale.md) | 2027-01-09 | A Python lease returned the state of its grant after a newer write |  |
| [python-long-wait-ends-in-outage](bugs/python/python-long-wait-ends-in-outage.md) | 2027-01-09 | Python ended a long wait 40 s into an outage |  |
| [python-pending-futures-completed](bugs/python/python-pending-futures-completed.md) | 2027-01-09 | A Python worker completed a task whose handler returned a set of pending futures |  |
| [python-proxy-refusal-not-applied](bugs/python/python-proxy-refusal-not-applied.md) | 2027-01-09 | Python reported an applied call as refused after a proxy's own 408 |  |
| [python-refused-ack-drops-next](bugs/python/python-refused-ack-drops-next.md) | 2027-01-09 | A refused ack made the Python worker discard the next message |  |
| [python-retried-wait-times-out](bugs/python/python-retried-wait-times-out.md) | 2027-01-09 | With a short `timeout`, the loss of one server failed unlimited waits |  |
| [python-retrying-proxy-duplicates-enqueue](bugs/python/python-retrying-proxy-duplicates-enqueue.md) | 2027-01-09 | One Python enqueue added two messages behind a retrying proxy |  |
| [python-returned-follow-ups-dropped](bugs/python/python-returned-follow-ups-dropped.md) | 2027-01-10 | Returned follow-ups are enqueued, and another result that may hold one fails the attempt with a `TypeError`. |  |
| [python-setuid-fails-shutdown](bugs/python/python-setuid-fails-shutdown.md) | 2027-01-09 | A Python worker that had called `os.setuid` failed at shutdown |  |
| [python-signal-handler-write-deadlock](bugs/python/python-signal-handler-write-deadlock.md) | 2027-01-09 | `write_state` in a signal handler deadlocked |  |
| [python-silent-server-probes](bugs/python/python-silent-server-probes.md) | 2027-01-09 | The Python client waited 6 s, not 3, for a silent server that had failed before |  |
| [python-slow-upload-times-out](bugs/python/python-slow-upload-times-out.md) | 2027-01-09 | Python uploads that made steady progress timed out |  |
| [python-task-timeout-leaks-lock](bugs/python/python-task-timeout-leaks-lock.md) | 2027-01-09 | `task_timeout` left locks held |  |
| [python-thread-limit-hangs-worker](bugs/python/python-thread-limit-hangs-worker.md) | 2027-01-09 | An idle Python worker hung after one thread could not start |  |
| [python-unknown-staging-keeps-task](bugs/python/python-unknown-staging-keeps-task.md) | 2027-01-09 | A task stayed held after its checkpoint's staging had an unknown outcome |  |
| [result-after-block-dropped-silently](bugs/python/result-after-block-dropped-silently.md) | 2027-01-10 | The worker logs an error for follow-ups or a state that it can no longer commit. The loss itself is still open. |  |
| [stopping-worker-erases-history](bugs/python/stopping-worker-erases-history.md) | 2027-01-10 | A refund after a stop waits until the open polls have ended. |  |
| [suspended-subprocess-continued](bugs/python/suspended-subprocess-continued.md) | 2027-01-10 | A subprocess gets SIGCONT only after a renewal, and SIGKILL at once without a valid lease. |  |
| [task-block-drops-result](bugs/python/task-block-drops-result.md) | 2027-01-10 | In a handler that has created a result, a task's block leaves the completion to the worker. |  |
| [terminate-misses-fork](bugs/python/terminate-misses-fork.md) | 2027-01-10 | `terminate` repeats its signal until the fork has ended. |  |
| [tester-differs-from-worker](bugs/python/tester-differs-from-worker.md) | 2027-01-10 | The tester counts values and groups, and runs any handler that returns a coroutine. |  |
| [tls-session-keeps-replaced-certificate](bugs/python/tls-session-keeps-replaced-certificate.md) | 2027-01-10 | A refusal ends the resumption of its TLS session. |  |
| [tracking-keeps-objects](bugs/python/tracking-keeps-objects.md) | 2027-01-10 | Jobs are held by weak references. |  |
| [worker-starves-queue](bugs/python/worker-starves-queue.md) | 2027-01-10 | After a refund, a queue keeps its slot for one poll, and its deliveries wait longer. |  |

### queues

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [announcement-repeats-in-partition](bugs/queues/announcement-repeats-in-partition.md) | 2027-01-09 | Servers announced a queue's settings for as long as a partition lasted |  |
| [backfill-refuses-one-date](bugs/queues/backfill-refuses-one-date.md) | 2027-01-10 | A schedule that matches every minute could not be backfilled |  |
| [blocked-keys-stop-small-tenants](bugs/queues/blocked-keys-stop-small-tenants.md) | 2027-01-10 | Blocked keys limit only their own queue, and the first 512 KiB of them on a server limit nobody. |  |
| [blocked-task-on-stale-key](bugs/queues/blocked-task-on-stale-key.md) | 2027-01-09 | A task stayed blocked after a lost link, although its key was free |  |
| [blocked-tasks-ignore-priority](bugs/queues/blocked-tasks-ignore-priority.md) | 2027-01-09 | Tasks that waited for one key ignored their priorities |  |
| [cancelled-poll-runs-once](bugs/queues/cancelled-poll-runs-once.md) | 2027-01-09 | A poll that was cancelled before its command was sent took messages |  |
| [cancelled-poll-takes-message](bugs/queues/cancelled-poll-takes-message.md) | 2027-01-09 | A poll whose connection was closed took a later message |  |
| [concurrent-backfills-exhaust-heap](bugs/queues/concurrent-backfills-exhaust-heap.md) | 2027-01-10 | Concurrent backfills ended servers |  |
| [configure-resets-order](bugs/queues/configure-resets-order.md) | 2027-01-09 | `ConfigureQueue` dropped an omitted `ordered_by_key` or `max_in_flight` |  |
| [conversion-skips-plain-messages](bugs/queues/conversion-skips-plain-messages.md) | 2027-01-09 | The conversion of an ordered queue's backlog skipped plain messages |  |
| [corrupted-keys-stop-task-queue](bugs/queues/corrupted-keys-stop-task-queue.md) | 2027-01-10 | A few tasks with corrupted keys stopped their queue |  |
| [cron-matches-extra-days](bugs/queues/cron-matches-extra-days.md) | 2027-01-10 | Two cron expressions match extra days |  |
| [damaged-retry-blocks-converted-tasks](bugs/queues/damaged-retry-blocks-converted-tasks.md) | 2027-01-09 | A damaged message withheld an ordered queue's converted tasks |  |
| [damaged-retry-blocks-others](bugs/queues/damaged-retry-blocks-others.md) | 2027-01-09 | One damaged message that was retried stopped intact ones |  |
| [damaged-run-delays-ordered-keys](bugs/queues/damaged-run-delays-ordered-keys.md) | 2027-01-09 | A damaged run limited each intact ordered key to one task a second |  |
| [damaged-run-stops-conversion](bugs/queues/damaged-run-stops-conversion.md) | 2027-01-09 | A damaged message stopped the conversion of an ordered queue |  |
| [dead-letter-omits-cause](bugs/queues/dead-letter-omits-cause.md) | 2027-01-10 | The libraries now store every cause before the stacks, and the server explains a last attempt that had no error. |  |
| [delete-messages-hangs](bugs/queues/delete-messages-hangs.md) | 2027-01-09 | `DeleteMessages` never finished beside a message whose delay had ended |  |
| [deleted-queue-listing-not-found](bugs/queues/deleted-queue-listing-not-found.md) | 2027-01-09 | `ListMessages` denied a deleted queue that `GetQueue` reported |  |
| [dropped-limit-counts-later-deliveries](bugs/queues/dropped-limit-counts-later-deliveries.md) | 2027-01-10 | A delivery stores a hash of the limits under which it started. |  |
| [dropped-limit-frees-running-tasks](bugs/queues/dropped-limit-frees-running-tasks.md) | 2027-01-10 | A delivery counts for the limits under which it started, until it ends. |  |
| [due-messages-counted-as-delayed](bugs/queues/due-messages-counted-as-delayed.md) | 2027-01-09 | Ready messages were counted as delayed while they moved |  |
| [empty-dequeue-after-cancel](bugs/queues/empty-dequeue-after-cancel.md) | 2027-01-09 | A dequeue was empty after a group's cancellation |  |
| [empty-dequeue-after-completion](bugs/queues/empty-dequeue-after-completion.md) | 2027-01-09 | A dequeue right after a completion was empty | [withheld-messages-flag](decisions/withheld-messages-flag.md) |
| [empty-dequeue-after-failed-read](bugs/queues/empty-dequeue-after-failed-read.md) | 2027-01-09 | A dequeue was empty after a failed read |  |
| [empty-dequeue-after-release](bugs/queues/empty-dequeue-after-release.md) | 2027-01-09 | A dequeue right after the release of a task's key is empty (open) | [withheld-messages-flag](decisions/withheld-messages-flag.md) |
| [empty-dequeue-after-shrink](bugs/queues/empty-dequeue-after-shrink.md) | 2027-01-09 | A retired partition answered for the whole queue |  |
| [empty-dequeue-after-shutdown-or-disconnection](bugs/queues/empty-dequeue-after-shutdown-or-disconnection.md) | 2027-01-09 | A shutdown or a broken connection made dequeues empty |  |
| [empty-dequeue-at-lock-limit](bugs/queues/empty-dequeue-at-lock-limit.md) | 2027-01-09 | An ordered queue at its limit of key locks answered as empty |  |
| [empty-dequeue-behind-ended-call](bugs/queues/empty-dequeue-behind-ended-call.md) | 2027-01-09 | A dequeue was empty while an ended call still had the messages |  |
| [empty-dequeue-behind-open-batch](bugs/queues/empty-dequeue-behind-open-batch.md) | 2027-01-09 | A dequeue was empty while an open call had a plain message |  |
| [empty-dequeue-during-growth](bugs/queues/empty-dequeue-during-growth.md) | 2027-01-09 | A dequeue was empty while a new partition had a message |  |
| [empty-dequeue-during-move](bugs/queues/empty-dequeue-during-move.md) | 2027-01-09 | A dequeue was empty while a task moved between partitions |  |
| [empty-dequeue-of-reserved-key](bugs/queues/empty-dequeue-of-reserved-key.md) | 2027-01-09 | A dequeue was empty while its task's key was reserved for another queue |  |
| [empty-dequeue-under-limit](bugs/queues/empty-dequeue-under-limit.md) | 2027-01-09 | With `max_in_flight`, a short dequeue was empty while nothing was in flight |  |
| [empty-redrive-selects-all](bugs/queues/empty-redrive-selects-all.md) | 2027-01-09 | A gRPC redrive with an empty selection redrove every dead letter |  |
| [exception-after-root-closed](bugs/queues/exception-after-root-closed.md) | 2027-01-10 | Abandoning a late grant contains its own exceptions. |  |
| [expiry-overwrites-last-error](bugs/queues/expiry-overwrites-last-error.md) | 2027-01-10 | A message keeps its newest nack's error, and a dead letter's listing puts the explanation of its last attempt before it. |  |
| [follow-ups-never-arrive](bugs/queues/follow-ups-never-arrive.md) | 2027-01-09 | Follow-ups never arrived in a queue with `max_messages_per_item` of 1 |  |
| [freed-task-overtakes-priority](bugs/queues/freed-task-overtakes-priority.md) | 2027-01-09 | Tasks of freed keys, and prefetched ones, overtook higher priorities |  |
| [held-key-delays-free-task](bugs/queues/held-key-delays-free-task.md) | 2027-01-10 | The tasks of a held key delayed the task of a free key |  |
| [held-keys-stop-queue](bugs/queues/held-keys-stop-queue.md) | 2027-01-10 | Held keys stopped a queue at a count that 0.5.0 served |  |
| [idle-queue-shrinks-late](bugs/queues/idle-queue-shrinks-late.md) | 2027-01-09 | An idle queue kept partitions for two minutes |  |
| [interrupted-delete-hides-queue](bugs/queues/interrupted-delete-hides-queue.md) | 2027-01-09 | An interrupted `DeleteQueue` hid a queue that was in use |  |
| [key-checks-starve-priorities](bugs/queues/key-checks-starve-priorities.md) | 2027-01-09 | Tasks of held keys starved the lower priorities |  |
| [key-head-overtakes-upgraded-task](bugs/queues/key-head-overtakes-upgraded-task.md) | 2027-01-09 | A high-priority task overtook its key's task from before the upgrade |  |
| [key-listing-exceeds-pool-alone](bugs/queues/key-listing-exceeds-pool-alone.md) | 2027-01-10 | A listing of one key's tasks got OVERLOADED on an idle server |  |
| [limit-changes-its-kind](bugs/queues/limit-changes-its-kind.md) | 2027-01-10 | A limit that became a concurrency limit missed the deliveries in flight |  |
| [limit-report-breaks-old-catalog](bugs/queues/limit-report-breaks-old-catalog.md) | 2027-01-10 | Partitions report `earlier_in_flight_count` only from feature level 5. |  |
| [listing-omits-moves-of-closed-partition](bugs/queues/listing-omits-moves-of-closed-partition.md) | 2027-01-09 | A listing omitted the messages that had left a closed partition |  |
| [listing-rejects-own-page-token](bugs/queues/listing-rejects-own-page-token.md) | 2027-01-10 | ListMessages refused its own page token with 1,024 partitions |  |
| [long-polls-fail-during-moves](bugs/queues/long-polls-fail-during-moves.md) | 2027-01-10 | The proof of emptiness needed a moment at which no partition had a move in progress, and a busy `packed` queue has none. |  |
| [lost-next-reported-as-empty](bugs/queues/lost-next-reported-as-empty.md) | 2027-01-10 | A `next` that its own attempt may have sent before is marked as repeated, so a replay that omits a delivery is `OUTCOME_UNKNOWN`. |  |
| [nack-errors-exhaust-heap](bugs/queues/nack-errors-exhaust-heap.md) | 2027-01-10 | Concurrent nacks with long errors ended every server |  |
| [nacked-task-survives-purge](bugs/queues/nacked-task-survives-purge.md) | 2027-01-09 | A task whose nack had succeeded survived a later purge |  |
| [new-tasks-overtake-limited-backlog](bugs/queues/new-tasks-overtake-limited-backlog.md) | 2027-01-10 | Under a shared limit, new `low` tasks starved a backlog of `high` ones |  |
| [next-starves-partition](bugs/queues/next-starves-partition.md) | 2027-01-09 | A consumer that ignored the hint of `next` starved a partition |  |
| [occurrences-overtake-through-retired-partition](bugs/queues/occurrences-overtake-through-retired-partition.md) | 2027-01-10 | The catalog sends all its follow-ups to partition 0. |  |
| [oldest-age-after-nack](bugs/queues/oldest-age-after-nack.md) | 2027-01-09 | `oldest_age_ms` omitted a message that was retried after a newer one |  |
| [omitted-delivery-uses-attempt](bugs/queues/omitted-delivery-uses-attempt.md) | 2027-01-09 | A successful dequeue used the attempt of a task that it omitted |  |
| [order-turned-on-beside-enqueue](bugs/queues/order-turned-on-beside-enqueue.md) | 2027-01-10 | The count before the setting now closes each empty partition, and the catalog applies the setting only at the version that was counted. |  |
| [ordered-backlog-keeps-old-order](bugs/queues/ordered-backlog-keeps-old-order.md) | 2027-01-09 | An ordered queue with a backlog kept the faults of 0.3.0 |  |
| [ordered-bulk-enqueue](bugs/queues/ordered-bulk-enqueue.md) | 2027-01-09 | Bulk enqueues to an ordered queue crashed its server, or stalled it |  |
| [ordered-enqueue-before-flush](bugs/queues/ordered-enqueue-before-flush.md) | 2027-01-09 | Bulk enqueues to an ordered queue exceeded the memory budget |  |
| [ordered-follow-ups-delay-other-queues](bugs/queues/ordered-follow-ups-delay-other-queues.md) | 2027-01-09 | Follow-ups to an ordered queue delayed those to other queues |  |
| [ordered-follow-ups-reordered](bugs/queues/ordered-follow-ups-reordered.md) | 2027-01-09 | An ordered queue reordered one completion's follow-ups |  |
| [ordered-queue-stalls](bugs/queues/ordered-queue-stalls.md) | 2027-01-09 | An ordered queue stalled, miscounted delayed tasks and dropped priorities |  |
| [outbox-without-back-pressure](bugs/queues/outbox-without-back-pressure.md) | 2027-01-10 | Nothing slowed a queue whose follow-ups could not be relayed |  |
| [paused-queue-exhausts-heap](bugs/queues/paused-queue-exhausts-heap.md) | 2027-01-10 | Enqueues into a paused queue exhausted the heap |  |
| [priority-of-periodic-consumer](bugs/queues/priority-of-periodic-consumer.md) | 2027-01-09 | A consumer that paused between dequeues missed the high priority |  |
| [probe-of-stale-key](bugs/queues/probe-of-stale-key.md) | 2027-01-09 | A stale copy of a key hid a completion from its partition |  |
| [probes-postpone-follow-up](bugs/queues/probes-postpone-follow-up.md) | 2027-01-09 | Repeated probes withheld a crashed server's follow-up |  |
| [ready-listing-omits-woken-tasks](bugs/queues/ready-listing-omits-woken-tasks.md) | 2027-01-09 | The first listing after a failover omitted ready tasks |  |
| [receipt-of-other-queue](bugs/queues/receipt-of-other-queue.md) | 2027-01-09 | A receipt acknowledged a message of another queue |  |
| [refunds-inflate-backoff](bugs/queues/refunds-inflate-backoff.md) | 2027-01-10 | A delivery now has `uncounted_attempts`, which every client subtracts from `attempt` for its backoff. |  |
| [refused-dequeue-ignores-timeout](bugs/queues/refused-dequeue-ignores-timeout.md) | 2027-01-09 | A refused dequeue ran 5 minutes past its timeout |  |
| [refused-task-spends-credits](bugs/queues/refused-task-spends-credits.md) | 2027-01-09 | Tasks of held keys spent their priority's credits |  |
| [released-task-survives-purge](bugs/queues/released-task-survives-purge.md) | 2027-01-09 | A task whose lease had been released survived a later purge |  |
| [reload-forgets-unsent-delivery](bugs/queues/reload-forgets-unsent-delivery.md) | 2027-01-10 | A process that loads its own version of a root again keeps its knowledge of unsent deliveries. |  |
| [repeated-backfill-creates-queue](bugs/queues/repeated-backfill-creates-queue.md) | 2027-01-10 | The repeat of a refused backfill created a queue |  |
| [repeated-keys-make-root-unloadable](bugs/queues/repeated-keys-make-root-unloadable.md) | 2027-01-10 | A backlog with several tasks for each key stored a root that no server could load |  |
| [replay-omits-unreadable-delivery](bugs/queues/replay-omits-unreadable-delivery.md) | 2027-01-09 | A retried dequeue omitted a delivery that it could not read |  |
| [reservations-withhold-ready-messages](bugs/queues/reservations-withhold-ready-messages.md) | 2027-01-09 | Overlapping reservations withheld ready messages |  |
| [reserved-key-loses-priority](bugs/queues/reserved-key-loses-priority.md) | 2027-01-09 | Lower priorities overtook a task whose key was only reserved |  |
| [returned-task-priority-inversion](bugs/queues/returned-task-priority-inversion.md) | 2027-01-09 | A returned `low` task kept its key from a `high` one |  |
| [schedule-put-drops-due-occurrences](bugs/queues/schedule-put-drops-due-occurrences.md) | 2027-01-10 | A new cron expression drops the occurrences that were due |  |
| [schedule-without-key-refused](bugs/queues/schedule-without-key-refused.md) | 2027-01-10 | The server refuses a schedule without a key |  |
| [search-misses-arriving-move](bugs/queues/search-misses-arriving-move.md) | 2027-01-10 | A partition counts a move as received only once its messages are in a subqueue. |  |
| [unavailable-keys-use-quota](bugs/queues/unavailable-keys-use-quota.md) | 2027-01-09 | Tasks with unavailable keys stopped a queue with `max_in_flight` |  |
| [unconfirmed-empty-dequeue](bugs/queues/unconfirmed-empty-dequeue.md) | 2027-01-09 | A dequeue was answered as empty while messages were ready |  |
| [undelivered-attempt-of-next](bugs/queues/undelivered-attempt-of-next.md) | 2027-01-09 | The `next` of a refused completion used an attempt, or hid a task |  |
| [unsequenced-tasks-count-as-ready](bugs/queues/unsequenced-tasks-count-as-ready.md) | 2027-01-09 | A busy ordered queue counted delayed and blocked tasks as ready | [unsequenced-task-counts](decisions/unsequenced-task-counts.md) |
| [wide-completion-refused](bugs/queues/wide-completion-refused.md) | 2027-01-09 | A full server refused completions with follow-ups to many queues |  |
| [wide-relays-load-unbounded-partitions](bugs/queues/wide-relays-load-unbounded-partitions.md) | 2027-01-10 | Follow-ups to many new queues ended the servers that received them |  |

### recovery

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [backup-before-key-scan](bugs/recovery/backup-before-key-scan.md) | 2027-01-10 | A backup trusted one listing for the keys of old releases |  |
| [backup-clears-alarm](bugs/recovery/backup-clears-alarm.md) | 2027-01-10 | A backup and its restore cleared a rollback alarm |  |
| [backup-fails-after-replacement](bugs/recovery/backup-fails-after-replacement.md) | 2027-01-09 | A damaged value failed every backup after it had been replaced |  |
| [backup-fails-on-correctable-byte](bugs/recovery/backup-fails-on-correctable-byte.md) | 2027-01-09 | A backup failed on a damaged byte that servers correct |  |
| [backup-fails-on-damaged-value](bugs/recovery/backup-fails-on-damaged-value.md) | 2027-01-09 | One damaged inline value failed every backup |  |
| [backup-misses-running-server](bugs/recovery/backup-misses-running-server.md) | 2027-01-09 | A backup missed a running server whose reads were stale |  |
| [backup-omits-unlisted-keys](bugs/recovery/backup-omits-unlisted-keys.md) | 2027-01-09 | A backup omitted the keys that a listing lacked |  |
| [catalog-versions-repeat-after-recovery](bugs/recovery/catalog-versions-repeat-after-recovery.md) | 2027-01-09 | After a recovery, new queue settings and key policies were ignored |  |
| [conversion-keeps-key-locks](bugs/recovery/conversion-keeps-key-locks.md) | 2027-01-09 | A change of layout kept the key locks of a queue that was no longer ordered |  |
| [conversion-strands-high-partitions](bugs/recovery/conversion-strands-high-partitions.md) | 2027-01-09 | After a restore of over 256 shards into `objects`, consumers missed partitions |  |
| [damaged-counter-blocks-restore](bugs/recovery/damaged-counter-blocks-restore.md) | 2027-01-09 | A damaged restore counter made an intact backup unusable |  |
| [data-endpoint-rollback-undetected](bugs/recovery/data-endpoint-rollback-undetected.md) | 2027-01-09 | A lone server missed the rollback of an endpoint that took only data objects |  |
| [empty-endpoint-recovery-unusable](bugs/recovery/empty-endpoint-recovery-unusable.md) | 2027-01-09 | `recover` put roots in service that could never load |  |
| [fast-clock-after-restore](bugs/recovery/fast-clock-after-restore.md) | 2027-01-09 | A fast wall clock at the first start of a restored bucket ends delays (open) | [store-date-header](decisions/store-date-header.md) |
| [generation-from-the-date](bugs/recovery/generation-from-the-date.md) | 2027-01-10 | Separate restores and recoveries took lower generations |  |
| [hedge-drops-witness-tag](bugs/recovery/hedge-drops-witness-tag.md) | 2027-01-09 | A hedge's rejection dropped the witness's tag |  |
| [index-reset-on-one-endpoint](bugs/recovery/index-reset-on-one-endpoint.md) | 2027-01-10 | `recover` now resets the key index on any number of endpoints. |  |
| [init-hides-roots](bugs/recovery/init-hides-roots.md) | 2027-01-09 | `init` gave a prefix with roots another layout | [init-with-too-many-shards](bugs/recovery/init-with-too-many-shards.md) |
| [init-with-too-many-shards](bugs/recovery/init-with-too-many-shards.md) | 2027-01-10 | A shard stores its bucket's shard count, and `init` refuses another. |  |
| [lagging-reads-suppress-alarm](bugs/recovery/lagging-reads-suppress-alarm.md) | 2027-01-09 | With lagging reads, a proved rollback raised no alarm |  |
| [log-acknowledges-behind-hole](bugs/recovery/log-acknowledges-behind-hole.md) | 2027-01-10 | A commit log lost writes that were acknowledged after a short rollback |  |
| [lost-catalog-stores-queue-without-partitions](bugs/recovery/lost-catalog-stores-queue-without-partitions.md) | 2027-01-10 | A queue without partitions ended every server that it reached |  |
| [lost-endpoint-refuses-healthy-keys](bugs/recovery/lost-endpoint-refuses-healthy-keys.md) | 2027-01-09 | The loss of the first store endpoint made idle servers refuse every key |  |
| [lost-format-lowers-generation](bugs/recovery/lost-format-lowers-generation.md) | 2027-01-10 | A recovery after the loss of the format lowered the generation |  |
| [lost-limit-stops-queue](bugs/recovery/lost-limit-stops-queue.md) | 2027-01-10 | A queue whose limit was lost delivered nothing, without a sign |  |
| [lost-object-prevents-layout-change](bugs/recovery/lost-object-prevents-layout-change.md) | 2027-01-09 | A backup did not report lost objects, and could not be restored in another layout |  |
| [made-up-number-reserves-all-shards](bugs/recovery/made-up-number-reserves-all-shards.md) | 2027-01-10 | A request may raise the shard index limit only to 8 shards for each loop of the cluster. Beyond that it has no effect, and its client gets a valid number. |  |
| [manifest-discards-rollback-evidence](bugs/recovery/manifest-discards-rollback-evidence.md) | 2027-01-10 | The Kubernetes manifest discards the evidence of a rollback |  |
| [minio-replaces-store](bugs/recovery/minio-replaces-store.md) | 2027-01-09 | An empty MinIO in place of another store went unnoticed |  |
| [mutual-fence-ignores-alarm](bugs/recovery/mutual-fence-ignores-alarm.md) | 2027-01-09 | Two servers that had each proved a rollback kept serving |  |
| [new-server-serves-rollback](bugs/recovery/new-server-serves-rollback.md) | 2027-01-09 | A server that started after a rollback granted held keys |  |
| [outdated-partition-count-duplicates-enqueue](bugs/recovery/outdated-partition-count-duplicates-enqueue.md) | 2027-01-10 | In a restored or recovered bucket, a request that names shards beyond the bucket's index limit raises that limit, so all its attempts start at one partition. |  |
| [paused-recover-overwrites-shard](bugs/recovery/paused-recover-overwrites-shard.md) | 2027-01-10 | A paused recovery overwrote acknowledged writes |  |
| [read-back-delays-follow-ups](bugs/recovery/read-back-delays-follow-ups.md) | 2027-01-10 | A busy log no longer waits for a read before an entry that starts just after the last one was stored. |  |
| [receipt-of-other-layout](bugs/recovery/receipt-of-other-layout.md) | 2027-01-09 | A receipt from before a change of the layout went to the wrong root |  |
| [receipt-of-other-restore](bugs/recovery/receipt-of-other-restore.md) | 2027-01-09 | A receipt from the restore of one backup was valid in the restore of another |  |
| [receipt-without-generation](bugs/recovery/receipt-without-generation.md) | 2027-01-09 | A receipt without a generation was accepted after a recovery |  |
| [recover-keeps-lost-history-count](bugs/recovery/recover-keeps-lost-history-count.md) | 2027-01-09 | After a recovery, keys followed a lost policy |  |
| [recover-leaves-keys-unlisted](bugs/recovery/recover-leaves-keys-unlisted.md) | 2027-01-09 | Listings omitted keys that had survived the loss of an endpoint | [index-reset-on-one-endpoint](bugs/recovery/index-reset-on-one-endpoint.md) |
| [recover-misses-lost-objects](bugs/recovery/recover-misses-lost-objects.md) | 2027-01-09 | `recover` checked no references on a single endpoint |  |
| [recover-misses-running-server](bugs/recovery/recover-misses-running-server.md) | 2027-01-09 | `recover` missed a server that had just started |  |
| [recover-skips-format-1-fence](bugs/recovery/recover-skips-format-1-fence.md) | 2027-01-09 | `recover` upgraded a bucket of 0.1.0 without its checks |  |
| [recover-strands-partitions](bugs/recovery/recover-strands-partitions.md) | 2027-01-09 | After a recovery, intact partitions were stranded, and a change of layout dropped them |  |
| [recovered-group-waits-for-lost-follow-up](bugs/recovery/recovered-group-waits-for-lost-follow-up.md) | 2027-01-10 | A group that had lost a follow-up neither finished nor failed |  |
| [recovered-partitions-keep-old-entry](bugs/recovery/recovered-partitions-keep-old-entry.md) | 2027-01-09 | After a recovery, partitions kept the settings that the catalog had replaced |  |
| [repeated-mark-delays-alarm](bugs/recovery/repeated-mark-delays-alarm.md) | 2027-01-09 | A repeated write of the rollback mark delayed the alarm |  |
| [restore-drops-recovery-generation](bugs/recovery/restore-drops-recovery-generation.md) | 2027-01-10 | A restore forgot that the bucket had been recovered |  |
| [restore-drops-request-horizon](bugs/recovery/restore-drops-request-horizon.md) | 2027-01-09 | A change of layout let a retry be applied again |  |
| [restore-keeps-existing-roots](bugs/recovery/restore-keeps-existing-roots.md) | 2027-01-09 | A restore kept the roots that its destination already had |  |
| [restore-loses-task-progress](bugs/recovery/restore-loses-task-progress.md) | 2027-01-10 | A change of layout made interrupted tasks start again |  |
| [restore-merges-stray-partition](bugs/recovery/restore-merges-stray-partition.md) | 2027-01-09 | A second change of layout hid a queue's messages |  |
| [restore-partly-consumed-batch](bugs/recovery/restore-partly-consumed-batch.md) | 2027-01-09 | A change of layout corrupted a partly consumed batch |  |
| [restore-restarts-lease-ttl](bugs/recovery/restore-restarts-lease-ttl.md) | 2027-01-09 | A restore gave a dead holder's lease its whole TTL again |  |
| [restore-strands-follow-ups](bugs/recovery/restore-strands-follow-ups.md) | 2027-01-09 | A change of layout stranded the follow-ups for a deleted queue |  |
| [restore-to-fewer-shards-blocks-group](bugs/recovery/restore-to-fewer-shards-blocks-group.md) | 2027-01-10 | A restore to fewer shards blocked a group for ever |  |
| [restored-lease-waits-for-first-use](bugs/recovery/restored-lease-waits-for-first-use.md) | 2027-01-09 | A restored lease did not age until its key was used |  |
| [restores-of-old-backups-repeat-tokens](bugs/recovery/restores-of-old-backups-repeat-tokens.md) | 2027-01-09 | Restores of two backups from release 0.3.0 repeated fencing tokens |  |
| [restores-of-two-backups-repeat-tokens](bugs/recovery/restores-of-two-backups-repeat-tokens.md) | 2027-01-09 | Restores of two backups of one bucket repeated fencing tokens |  |
| [resumed-backup-on-other-endpoints](bugs/recovery/resumed-backup-on-other-endpoints.md) | 2027-01-10 | A backup that was resumed on other endpoints lacked objects |  |
| [rollback-checks-delay-peer-admission](bugs/recovery/rollback-checks-delay-peer-admission.md) | 2027-01-09 | Rollback checks kept a restarted server out of the cluster |  |
| [rollback-proof-lost-in-crash](bugs/recovery/rollback-proof-lost-in-crash.md) | 2027-01-09 | A held key was granted again after the server that proved a rollback crashed |  |
| [rollback-without-outage-served](bugs/recovery/rollback-without-outage-served.md) | 2027-01-09 | A busy server served a store that went back without an outage |  |
| [second-recovery-repeats-tokens](bugs/recovery/second-recovery-repeats-tokens.md) | 2027-01-09 | Recoveries of two copies of one bucket repeated fencing tokens |  |
| [second-restore-repeats-tokens](bugs/recovery/second-restore-repeats-tokens.md) | 2027-01-09 | A second restore of one backup repeated fencing tokens |  |
| [slow-clock-lowers-generation](bugs/recovery/slow-clock-lowers-generation.md) | 2027-01-10 | A slow clock lowers a restore's generation |  |
| [stale-manifest-hides-backup](bugs/recovery/stale-manifest-hides-backup.md) | 2027-01-10 | `restore` no longer believes one read of a missing or unfinished manifest. |  |
| [stale-witness-stalls-server](bugs/recovery/stale-witness-stalls-server.md) | 2027-01-09 | A lost tag of the witness stalls a server's commits |  |
| [superseded-recover-fences-servers](bugs/recovery/superseded-recover-fences-servers.md) | 2027-01-10 | A superseded `recover` fences the new servers |  |
| [throttled-witness-prefix](bugs/recovery/throttled-witness-prefix.md) | 2027-01-09 | Throttling of the witnesses' prefix stalls calls on every prefix |  |
| [undetected-rollback](bugs/recovery/undetected-rollback.md) | 2027-01-09 | Rollbacks that no witness shows | [local-rollback-evidence](decisions/local-rollback-evidence.md); [time-floor](decisions/time-floor.md) |
| [unreadable-object-blocks-recover](bugs/recovery/unreadable-object-blocks-recover.md) | 2027-01-09 | One unreadable object blocked `recover` |  |
| [watcher-keeps-lost-version](bugs/recovery/watcher-keeps-lost-version.md) | 2027-01-09 | A watcher kept a state that a restore had lost |  |
| [witnesses-accumulate](bugs/recovery/witnesses-accumulate.md) | 2027-01-09 | Each server start leaves objects for ever |  |
| [write-during-alarm-repeats-version](bugs/recovery/write-during-alarm-repeats-version.md) | 2027-01-09 | The write that revealed a rollback was stored |  |

### requests

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [calls-reserve-no-reply-or-fan-out](bugs/requests/calls-reserve-no-reply-or-fan-out.md) | 2027-01-10 | Small calls with large replies or a wide fan-out ended servers |  |
| [denial-through-a-proxy](bugs/requests/denial-through-a-proxy.md) | 2027-01-10 | A write's `PERMISSION_DENIED` through a proxy is an unknown outcome that keeps its code, and an option covers proxies that cannot be detected. |  |
| [purge-retry-across-upgrade](bugs/requests/purge-retry-across-upgrade.md) | 2027-01-09 | The retry of a purge across the upgrade from 0.1.0 deleted later messages |  |
| [refusal-then-applied](bugs/requests/refusal-then-applied.md) | 2027-01-09 | A copy of a refused request was applied |  |
| [refused-purge-deletes](bugs/requests/refused-purge-deletes.md) | 2027-01-09 | A purge that was refused as not applied deleted messages | [request-id-scope](decisions/request-id-scope.md) |
| [replay-with-other-condition](bugs/requests/replay-with-other-condition.md) | 2027-01-09 | A replayed refusal named a condition that was true |  |
| [replayed-receipt-across-upgrade](bugs/requests/replayed-receipt-across-upgrade.md) | 2027-01-09 | A retry across an upgrade returned another receipt |  |
| [request-records-refuse-new-work](bugs/requests/request-records-refuse-new-work.md) | 2027-01-09 | Request records alone refused nearly all new work |  |
| [requests-of-old-releases](bugs/requests/requests-of-old-releases.md) | 2027-01-09 | Two wrong answers that earlier releases cause |  |
| [retry-of-0-1-0-applied-twice](bugs/requests/retry-of-0-1-0-applied-twice.md) | 2027-01-10 | Named partitions, purges and redrives look for their records of format 1 again. |  |
| [retrying-proxy-hides-applied-call](bugs/requests/retrying-proxy-hides-applied-call.md) | 2027-01-09 | Behind a proxy that retries, an applied call is reported as not applied |  |
| [reused-id-of-format-1](bugs/requests/reused-id-of-format-1.md) | 2027-01-10 | Enqueues, dequeues and refused writes now conflict with another request's record of 0.1.0; three other cases have no fix. |  |
| [reused-id-other-partition](bugs/requests/reused-id-other-partition.md) | 2027-01-09 | One generated request ID added two messages | [request-id-scope](decisions/request-id-scope.md) |
| [second-commit-orphans-call](bugs/requests/second-commit-orphans-call.md) | 2027-01-09 | A handover between a release's two commits left it unanswered |  |
| [slow-upload-outcome](bugs/requests/slow-upload-outcome.md) | 2027-01-09 | An upload that outlasted the request records got a wrong outcome |  |
| [trace-context-exceeds-request-limit](bugs/requests/trace-context-exceeds-request-limit.md) | 2027-01-10 | A batch gets no context if that would exceed a limit of its request. |  |
| [traced-repeat-reports-not-applied](bugs/requests/traced-repeat-reports-not-applied.md) | 2027-01-10 | A client keeps the trace context of an unknown enqueue for its repeat. |  |
| [undetectable-proxy](bugs/requests/undetectable-proxy.md) | 2027-01-10 | No protocol can tell such a proxy's repeat from a direct refusal, so `assume_proxy` stays the operator's choice. |  |
| [unrecorded-hint](bugs/requests/unrecorded-hint.md) | 2027-01-09 | A hint from a full partition's window was no result |  |

### state

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [late-create-after-delete](bugs/state/late-create-after-delete.md) | 2027-01-09 | A late create matches again after a delete |  |
| [orphans-under-long-lease](bugs/state/orphans-under-long-lease.md) | 2027-01-09 | Orphaned chunks stayed while their lease lasted |  |
| [progress-of-another-task](bugs/state/progress-of-another-task.md) | 2027-01-10 | The libraries check the lease after they have read the progress. |  |
| [slow-read-never-finishes](bugs/state/slow-read-never-finishes.md) | 2027-01-09 | A slow download never finished while its state was being replaced |  |
| [staged-values-exhaust-heap](bugs/state/staged-values-exhaust-heap.md) | 2027-01-09 | Staged values exhausted the heap |  |

### store

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [calls-starve-streams](bugs/store/calls-starve-streams.md) | 2027-01-10 | Checkpoints of one chunk starved every larger one |  |
| [concurrent-transfers-never-finish](bugs/store/concurrent-transfers-never-finish.md) | 2027-01-10 | Concurrent transfers never finished on a slow link to the store |  |
| [damaged-block-fails-intact-keys](bugs/store/damaged-block-fails-intact-keys.md) | 2027-01-09 | One damaged block failed every key of its segment |  |
| [damaged-endpoint-id-stops-starts](bugs/store/damaged-endpoint-id-stops-starts.md) | 2027-01-10 | One flipped bit in `endpoint/id` kept every server from starting |  |
| [damaged-record-part-blocks-root](bugs/store/damaged-record-part-blocks-root.md) | 2027-01-09 | One damaged bit in request records made a root unusable |  |
| [damaged-root-blocks-shard](bugs/store/damaged-root-blocks-shard.md) | 2027-01-09 | One damaged bit made a key or a whole shard unusable |  |
| [damaged-staged-value-blocks-key](bugs/store/damaged-staged-value-blocks-key.md) | 2027-01-09 | A damaged staged value made its key or shard unusable |  |
| [doctor-omits-ranged-reads](bugs/store/doctor-omits-ranged-reads.md) | 2027-01-09 | `doctor` passed a gateway that dropped `Range` or changed ETags |  |
| [minio-drives-behind-proxy](bugs/store/minio-drives-behind-proxy.md) | 2027-01-09 | MinIO with several drives passed the probe behind a proxy |  |
| [minio-drives-behind-repeating-proxy](bugs/store/minio-drives-behind-repeating-proxy.md) | 2027-01-09 | MinIO with several drives passed the probe behind a proxy that repeats writes |  |
| [minio-drives-pass-probe](bugs/store/minio-drives-pass-probe.md) | 2027-01-09 | MinIO with several drives passed the probe |  |
| [minio-loses-writes-in-power-loss](bugs/store/minio-loses-writes-in-power-loss.md) | 2027-01-10 | `init` accepted MinIO, which loses acknowledged writes in a power loss |  |
| [moved-shard-is-read-whole](bugs/store/moved-shard-is-read-whole.md) | 2027-01-10 | A moved shard was read whole |  |
| [probe-skips-endpoint](bugs/store/probe-skips-endpoint.md) | 2027-01-09 | The store probe passed without reaching every endpoint |  |
| [probe-takes-throttling-as-verdict](bugs/store/probe-takes-throttling-as-verdict.md) | 2027-01-09 | The store probe took a proxy's 429 as a verdict |  |
| [requests-after-an-outage](bugs/store/requests-after-an-outage.md) | 2027-01-10 | Needless store requests after an outage |  |
| [s3-and-grpc-mismatches](bugs/store/s3-and-grpc-mismatches.md) | 2027-01-10 | Mismatches with the documents of Amazon S3 and gRPC |  |
| [seaweedfs-stores-damaged-upload](bugs/store/seaweedfs-stores-damaged-upload.md) | 2027-01-09 | SeaweedFS stored damaged uploads, and does not sync |  |
| [transfer-window-delays-hedges](bugs/store/transfer-window-delays-hedges.md) | 2027-01-10 | The transfer window doubled the hedge delay of large writes |  |
| [transfer-window-restricts-idle-link](bugs/store/transfer-window-restricts-idle-link.md) | 2027-01-10 | The transfer window restricted a link that was not full |  |
| [truncated-object-not-reported](bugs/store/truncated-object-not-reported.md) | 2027-01-09 | A truncated object was never reported as damaged |  |
| [unavailable-source-stops-evacuation](bugs/store/unavailable-source-stops-evacuation.md) | 2027-01-09 | Unavailable objects stopped the evacuation of all others |  |

### testing

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [audit-drains-during-a-restore](bugs/testing/audit-drains-during-a-restore.md) | 2027-01-10 | The load's drain started while the servers were stopped for a restore, and gave up. It now starts when the faults have ended. |  |
| [checker-keeps-level-across-rollback](bugs/testing/checker-keeps-level-across-rollback.md) | 2027-01-09 | The simulation's checker kept feature levels across a rollback |  |
| [expiry-test-counts-outages](bugs/testing/expiry-test-counts-outages.md) | 2027-01-09 | `ExpiryAcrossOwnersTest` counted outages against a lease's deadline |  |
| [fault-on-a-starting-server-ends-bench](bugs/testing/fault-on-a-starting-server-ends-bench.md) | 2027-01-10 | The start of a server no longer fails if another thread has stopped it on purpose. |  |
| [model-tests-assert-speed](bugs/testing/model-tests-assert-speed.md) | 2027-01-09 | Two tests without faults depended on the timing of their seeds |  |
| [omitted-delivery-test-depends-on-seed](bugs/testing/omitted-delivery-test-depends-on-seed.md) | 2027-01-09 | `OmittedDeliveryTest` reached its situation only with some random sequences |  |
| [port-check-passes-for-a-server](bugs/testing/port-check-passes-for-a-server.md) | 2027-01-09 | A test took its own port check for a started server |  |
| [prove-hides-limited-generator](bugs/testing/prove-hides-limited-generator.md) | 2027-01-10 | The verdict says when the load was not sent on schedule. |  |
| [resizing-test-samples-two-servers](bugs/testing/resizing-test-samples-two-servers.md) | 2027-01-10 | The test asserts the sample that ended its wait, and the count again once the moves have ended. |  |
| [simulator-drops-synced-record](bugs/testing/simulator-drops-synced-record.md) | 2027-01-09 | The durable simulator dropped a damaged record that it had synced |  |
| [simulators-exhaust-test-memory](bugs/testing/simulators-exhaust-test-memory.md) | 2027-01-09 | The test suite could exhaust the machine's memory |  |
| [tests-assert-a-speed](bugs/testing/tests-assert-a-speed.md) | 2027-01-10 | Two tests on real processes fail without CPU time |  |
| [tests-loosened-by-fixes](bugs/testing/tests-loosened-by-fixes.md) | 2027-01-09 | Four tests had become less strict |  |
| [tests-share-cluster-field](bugs/testing/tests-share-cluster-field.md) | 2027-01-09 | A test of the CLI lost both of its servers |  |
| [trace-fails-on-fenced-witness](bugs/testing/trace-fails-on-fenced-witness.md) | 2027-01-09 | A traced simulation failed at a fenced witness |  |
| [transfer-tests-fail-on-slow-machines](bugs/testing/transfer-tests-fail-on-slow-machines.md) | 2027-01-09 | Three tests of large transfers failed on a busy machine |  |
| [weakened-checks](bugs/testing/weakened-checks.md) | 2027-01-09 | Checks that had been weakened, or had exemptions |  |

### transport

| Entry | Date | Summary | Superseded by |
|---|---|---|---|
| [clients-queue-only-token](bugs/transport/clients-queue-only-token.md) | 2027-01-09 | A consumer whose bearer token covers only the queue could not use its checkpoint |  |
| [cluster-status-crash](bugs/transport/cluster-status-crash.md) | 2027-01-09 | Concurrent status calls could exhaust the heap |  |
| [content-range-replaces-state](bugs/transport/content-range-replaces-state.md) | 2027-01-09 | A partial or encoded upload replaced the state |  |
| [deep-pipeline-unanswered](bugs/transport/deep-pipeline-unanswered.md) | 2027-01-09 | More than 128 pipelined HTTP requests got no response |  |
| [expired-certificate-resumes](bugs/transport/expired-certificate-resumes.md) | 2027-01-09 | An expired client certificate opened new connections |  |
| [failed-reload-never-retried](bugs/transport/failed-reload-never-retried.md) | 2027-01-09 | One failed read of a changed token file kept the old tokens |  |
| [full-response-pool-closes-reader](bugs/transport/full-response-pool-closes-reader.md) | 2027-01-10 | A full response pool closed the stream of a client that was reading |  |
| [gzip-upload-crash](bugs/transport/gzip-upload-crash.md) | 2027-01-09 | One compressed upload could exhaust the heap |  |
| [haproxy-drain-expires-leases](bugs/transport/haproxy-drain-expires-leases.md) | 2027-01-09 | Behind HAProxy, a graceful stop of the last servers expired leases |  |
| [health-check-takes-request-memory](bugs/transport/health-check-takes-request-memory.md) | 2027-01-09 | Health checks without credentials made a server refuse renewals |  |
| [http-headers-exhaust-heap](bugs/transport/http-headers-exhaust-heap.md) | 2027-01-09 | Incomplete HTTP headers exhausted the heap |  |
| [idle-connections-prolong-drain](bugs/transport/idle-connections-prolong-drain.md) | 2027-01-10 | Rarely used HTTP connections prolonged a graceful stop |  |
| [incomplete-input-exhausts-heap](bugs/transport/incomplete-input-exhausts-heap.md) | 2027-01-09 | Incomplete input exhausted the heap |  |
| [last-server-fails-open-upload](bugs/transport/last-server-fails-open-upload.md) | 2027-01-09 | An open upload failed when every server shut down |  |
| [long-headers-close-waiting-calls](bugs/transport/long-headers-close-waiting-calls.md) | 2027-01-09 | The input budget closed admitted calls without a response |  |
| [old-release-ignores-grpc-fields](bugs/transport/old-release-ignores-grpc-fields.md) | 2027-01-09 | Release 0.2.0 ignores newer gRPC fields |  |
| [openapi-requires-filters](bugs/transport/openapi-requires-filters.md) | 2027-01-10 | The OpenAPI description requires two optional filters |  |
| [oversized-grpc-headers-close-connection](bugs/transport/oversized-grpc-headers-close-connection.md) | 2027-01-09 | gRPC headers above 160 KiB closed the connection |  |
| [page-token-names-foreign-queue](bugs/transport/page-token-names-foreign-queue.md) | 2027-01-09 | A page token revealed a foreign queue's name |  |
| [peer-frames-unauthenticated](bugs/transport/peer-frames-unauthenticated.md) | 2027-01-09 | Peer frames without TLS were unauthenticated |  |
| [redrive-all-false](bugs/transport/redrive-all-false.md) | 2027-01-10 | `{"all": false}` redrives every dead letter |  |
| [removed-token-on-open-stream](bugs/transport/removed-token-on-open-stream.md) | 2027-01-09 | A removed bearer token kept working on an open stream |  |
| [replies-show-foreign-names](bugs/transport/replies-show-foreign-names.md) | 2027-01-10 | Replies show the names of foreign groups and limits |  |
| [resumed-session-outlives-issuer](bugs/transport/resumed-session-outlives-issuer.md) | 2027-01-10 | A connection whose chain has an expired certificate is verified again, as in a full handshake. |  |
| [scoped-queue-listing-misses-deadline](bugs/transport/scoped-queue-listing-misses-deadline.md) | 2027-01-10 | `ListQueues` with a restricted token outlasts its timeout |  |
| [stored-names-escape-prefixes](bugs/transport/stored-names-escape-prefixes.md) | 2027-01-10 | A token acts outside its prefixes through a stored schedule or group |  |
| [zero-becomes-default](bugs/transport/zero-becomes-default.md) | 2027-01-10 | Fields whose zero cannot be honoured now have presence, and the gateway refuses a stated zero. |  |
