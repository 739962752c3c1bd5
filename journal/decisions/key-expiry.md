# Key policies, history and expiry

- Date: 2027-01-08
- Summary: Which clock measures a key's idle time, how idle keys are found and removed, and how history is kept.

## Problem

A key stayed in the bucket for ever, and a bad checkpoint could not be undone. Both remedies delete users' data by a rule, so each choice below errs towards keeping it.

## Which clock measures idle time

| Option | Verdict |
|---|---|
| The wall clock of the key's owner | One server's jump removes its keys |
| The median wall clock of the members | No protection with one server, or with one wrong time source |
| The store's `Last-Modified` | A shard has one time for all its keys, and a restore resets it |
| The clock of the key's root | In `objects` it stands still while the root is not loaded, which is all of an idle key's time |
| Mark in one pass, and remove in a later one if the token is unchanged | Safe, but it writes every idle key once more, and still needs a clock between the passes |
| **One logical clock in the catalog** | Chosen |

The catalog advances the clock from monotonic time, by at most 2 s in a tick of 1 s. A server stamps a released key with an *upper* bound of that clock, computed from its last
reading, so a release sends no command. A removal compares the stamp with a *committed* reading. Every error therefore makes a key look younger. The price is that the clock
loses time when the catalog changes its owner. A server without a reading stamps 0, and the first pass then starts the key's idle time.

## Finding the idle keys

A second index, by time, would cost a row in every cycle. Instead a pass reads the [sorted names](key-index.md) under a policy's prefix. Each name row keeps the stamp that its key last
reported, so a pass skips a key that cannot be due: a key is asked about once in a retention. The stamp is only a hint, and the key's root decides.

Each batch of 128 first has the catalog confirm the policies, and its commands time out 10 s after that request began. That bounds the removals under a deleted policy, also on a paused server.

In `objects` the key and its name are in different roots, and a key can be acquired again between the two removals. A token in the name row would order them, but every
addition would then read its row first. The pass instead remembers which names of its batch were added again. A new owner of the index root has no batch, so memory suffices.

## What remains

| Layout | Floor of tokens and versions | Rejected |
|---|---|---|
| `packed` | One row for the shard: the maximum of its expired keys | A tombstone for each key frees almost nothing |
| `objects` | The key's root, shrunk to that row | After a deletion of the root, a delayed `If-None-Match` write could create it again with old tokens |

The root's request records must outlive the key, or a retried acquisition would be applied twice. So a short retention takes a second visit to reach 200 bytes.

## Removing many keys

On the virtual clock, with three servers of 4 cores and a retention of 60 s, one run each. The keys had no stamps, so each took two visits.

| Keys | Visits a second | Bucket before, after | Slowest page of a listing meanwhile |
|---|--:|---|--:|
| 1,000,000 in `packed` | About 7,500 | 99 MB, 3.2 MB | 666 ms, from cold caches |
| 200,000 in `objects` | About 1,800, each a read and a write | 23 MB, 14.8 MB: 74 bytes a key | 396 ms |

The 3.2 MB are about 50 KB in each of 64 idle shards, which is too little to start a flush.

## History

Versions are paged rows directly after their key's row. A list inside the key's row would be rewritten by every acquisition and renewal, and be resident while the key is held.
As rows, their payloads are counted, evacuated and backed up by the existing code; only the orphan collector and the conversion between layouts had to learn of them.
A key without history pays one comparison in a write.

A write must not wait for the catalog, so each server caches the policies by a long poll. Two cases could drop versions too early:

| Case | Rule |
|---|---|
| The server has not read the policies yet | It keeps up to 100 versions, and the next write trims them. Waiting would make a damaged catalog stop all writes of state |
| Its policies are older than those of the key's last write | The key stores its limit with the policies' version, and the newer one applies |

## Failures

- The watcher's first commands shifted the schedule of `OutageTest`, and its total crash then expired a lease: a server noted that it serves leases only when an
  acquisition ended, so a crash could come before its membership record said so. It now notes that when the call starts.
- A restarted server listed versions that a lowered limit hides, and refused to read them 30 ms later, once it had the policies. The simulation's audit found it.
  Reads of a history are now `UNAVAILABLE` until then.
- In one of 2,500 seeds, two abandoned keys never expired. Their servers had restarted with too little memory and no reading of the old clocks, so each visit loaded the root, which resumed its lease and was evicted.
  A visit of a held key now commits, and the root's clock continues from that commit.
- The manual's example set a retention and then an exemption. Earlier idle time counts and a pass started at once, so old keys were removed between the two commands.
  A change that exposes keys now delays the policy's removals by up to 10 minutes. The delay is stored for each policy, because programs that set their policies at every start would renew a common one for ever.
- Every commit of the catalog saved the clock. In one of 5,000 seeds, with a full memory budget and a flush size of 100 bytes, that row started a flush, whose commit saved it again.
  Commits that do not report the clock now save it at most every 10 s.
- The feature level guards only new servers. Over gRPC an old one discards `version`, so `state restore` could write the newest value again and succeed. The Java client now checks the reply's version.
- `--retention 30d`, the first example of the manual, was refused: the CLI parsed every duration into 32 bits of milliseconds.

## Not solved

A key does not know of the tasks that wait for it in queues, so it can expire under them. Telling it at each enqueue would add a write to every cycle. A flag for a failed last attempt would
protect only retries, and would keep the key for ever once its task is purged. [A search for its tasks](../bugs/keys/expiry-under-waiting-task.md) later solved this.
