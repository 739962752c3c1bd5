# Listing, explaining, pausing and redriving runs

- Date: 2027-01-10
- Summary: Each operator's call reuses a group's round, a queue's catalog entry or a key's lease, and only a delivery's worker and start time are added to the job cycle.

## Problem

A model's trial of 0.4.0 got right reports under every fault, but could not see why a run was stuck. Nothing listed groups, a dead letter of a killed worker had no owner,
`--max-in-flight 0` removed the limit instead of pausing, and a cancelled handler ran on. The job cycle's CPU time could rise by at most 2%.

## Options

Only the chosen options were built. The costs of the others are calculated.

| Subject | Chosen | Rejected |
|---|---|---|
| Listing groups | A second paged row, keyed by name, when a group ends. Resident groups are merged from memory. | Scanning the rows keyed by digest reads every group for each page. A name row from the creation on would change with each count. |
| Queue names in a description | A member copies its name into its count record once | Asking each member costs another round, and nothing answers after the group's end |
| Messages by group or key | A scan. A group's count record skips the partitions without its messages, and 8 partitions search for a key at once. | An index costs every enqueue a row for each message, where a batch has one row now |
| Worker and start time | Stored in the delivery's row: the owner's length plus 11 bytes | In memory only, they are lost in exactly the failovers that an operator investigates. The key's lease has an owner, but a plain message has no key, and a prefetched lease gets its owner late. |
| A task that keeps failing | The partition stores the highest failure count of the last 10 minutes | During its backoff the task is a paged row, so a gauge would need a scan for each scrape |
| Pause | A field of the catalog entry, which acts as a quota of 0 | As a setting, a read-modify-write of the settings by a 0.4.0 library could undo a resume |
| Telling a running task of a cancel | The partition marks the key's lease | Asking the partition at each renewal is exact only with a second write, for every grouped task. Revoking the lease fences the completion, which 0.4.0 allows, and keeps the key until its expiry. |
| Redriving a group | The group's redrive number travels in a round, and a `PagedScan` moves the dead letters that have a lower one | Steps driven by the call need a request record each, and a retry replays them all within one timeout. Without the number, a restarted scan takes messages that have failed since (`group-redriven-twice`). |

The mark on the lease is asynchronous, so a renewal can miss a cancel during a failover. A cancel that waited for 30,000 keys would depend on all their owners.

## Measurements

[The figures of earlier releases](../measurements/earlier-releases.md#operating-runs) have the times. The slowest first page of 100,000 groups or messages took 545 ms.

The widest gap was the CLI's `queue messages --group` or `--key`, which read five states in turn. With 10 messages in `packed` they took 1,399 and 1,414 ms, against 394 ms for `cluster status`.
With the five first pages requested at once they took 1,067 and 1,580 ms, against 950 ms. That one run of 3 calls was on busier cores, so only the differences compare: about 1,010 ms before, and 117 and 630 ms after.

The job cycle, before and after the whole change: `peak.json` in `packed` at a tenth of its size, on three servers of one core, for 20 s after 35 s. The two ran side by side, and swapped their cores for the second pair.

| | Before (42d6ae95) | After (3fdb8681) | Change of the mean |
|---|--:|--:|--:|
| Server CPU ms a cycle | 1.218, 1.229 | 1.254, 1.234 | +1.7% |
| The loops' computing, in cores | 0.399, 0.402 | 0.403, 0.397 | 0.0% |
| Bytes written a cycle | 22,245, 22,272 | 22,318, 22,568 | +0.8% |

The first pair alone is +3.0%. The JIT compilers took almost half of the CPU time and differ by more than the totals do, so two pairs do not prove the bound of 2%. A third pair did not end in time, and `objects` was not measured.

## What was wrong

- Follow-ups first inherited `traceparent` by default. An existing test showed that 0.4.0 documents the opposite, so it needs an injector.
- `ResumptionTest` failed in one case, with 3,530 ms against 3,000, after a crash with an immediate restart in `packed`. It passed without the delivery's new fields, and with them after unrelated changes to the commit log.
  The fields only change the virtual schedule, so the delay is probably still reachable. Its cause was not found.

## What remains

A search for one key reads the messages, 2 MiB for each partition and page: 2.2 to 2.5 s for 100,000 tasks of 200 bytes. A filter of each batch's keys in its row would avoid that, at a cost to every enqueue.
