# The Python client

- Date: 2027-01-08
- Summary: The Python client's transport, failure detection and renewals while a handler holds the GIL.

## Problem

Pipeline workers are Python processes that fork (`multiprocessing`, pre-forking task runners), hold the GIL for long calls, and
live in environments where every dependency is a conflict. They need the Java client's guarantees.

## Transport: `http.client`

gRPC was not tried: it is a binary dependency with native threads, which `fork` does not copy. That left `http.client` or an
HTTP parser of our own. Client CPU for one small call against a server with a canned reply, in three alternating rounds:

| | µs |
|---|---|
| Bare socket and JSON (the floor) | 62, 47, 67 |
| `http.client` and JSON | 184, 182, 159 |
| `Queue.enqueue` | 261, 231, 246 |
| `lease()` and `release()`: two calls and a thread | 1,206, 1,125, 1,303 |

Our own parser would save at most 0.12 ms beside a store write of 60 ms, so there is none.

## A frozen server

The Java client pings its connection. HTTP/1.1 cannot, and a second connection that probes during every long poll would add
30,000 requests a second at peak. The full 10 s that a server may take is too long for a renewal. So an attempt times out after
3 s, and the timeout doubles up to 12 s, which lets a slow but working server finish. A renewal starts at a sixth of its TTL.
Leaving early is safe: the attempt is unknown, and the retry settles it. Long polls last 10 s, not the 60 s allowed, because a
frozen server shows only at their end.

Each process keeps to the first endpoint of its own random order, and returns to it 60 s after a failure. Without the return, a
rolling restart would leave the last server with no clients.

## Loss is computed, not announced

A renewal thread can block in DNS, or wait for the GIL. So no thread sets a "lost" flag on expiry: `is_valid` compares the clock
with the expiry whenever it is read, `wait_for_loss` sleeps until it, and a callback gets a thread that does only that. The
renewal thread has no reference to the handle, so an abandoned handle is collected and its renewal stops. A thread for each lease
costs 0.2 to 0.3 ms of CPU to start; a shared scheduler would save that, but needs a pool for blocking renewals and a restart
after `fork`.

## Mistakes on the way

- The first draft let any refusal that a server records settle an unknown attempt. A client that is paused past the deduplication
  window would then read `FENCED` as "not applied". A late refusal now settles nothing. Neither does `INVALID_ARGUMENT`: a file
  that changed between two attempts gets it although the first attempt landed.
- `with task:` completed any task that was still valid. A handler that caught a failed `complete(follow_ups=...)` would have had
  its task completed without the follow-ups. It is now returned to the queue.
- The first version read a bearer token from the environment, but not the TLS settings. It now reads all of the CLI's credential
  variables, so a script under `wayline work` does not send its token in plain text.
- A socket's timeout covers a whole `sendall`, not inactivity, so a large JSON batch could never cross a slow link. Bodies go in
  chunks.
- Removing 16 safeguards one at a time left the tests green for 6. Two of those masked each other, three had no test, and one was
  redundant and was deleted. The other five have tests now.

## The interfaces compared

`workloads/interfaces/run`: three servers, the instant profile with fsync, one call at a time, interfaces alternating. Median
milliseconds of the middle round of three (and of the worst). **Other work kept the 32 cores at a load average of 100 to 230**,
so scheduling dominates every figure; only large ratios within a row mean anything.

| Operation | Input | Java | Python | HTTP | CLI |
|---|---|--:|--:|--:|--:|
| acquire |  | 36.4 (291.1) | 28.4 (31.0) | 29.7 (54.2) | 1200.4 (1386.4) |
| get lease |  | 20.8 (30.9) | 13.2 (19.9) | 22.6 (41.2) | 1386.6 (1508.7) |
| release |  | 20.8 (32.5) | 17.4 (20.3) | 18.2 (34.5) | 1678.0 (1760.7) |
| put state | 200 B | 12.1 (14.8) | 11.1 (14.8) | 16.5 (18.2) | 2045.1 (2111.6) |
| get state | 200 B | 15.2 (18.0) | 12.0 (15.8) | 13.1 (14.9) | 2038.9 (2109.8) |
| put state | 1 MB | 25.2 (37.2) | 24.1 (25.5) | 23.7 (33.5) | 1489.4 (1572.9) |
| get state | 1 MB | 19.5 (35.5) | 13.9 (17.7) | 14.4 (17.5) | 1355.1 (1690.8) |
| put state | 50 MB | 524.3 (627.9) | 343.9 (531.9) | 234.8 (339.8) | 2467.9 (2501.4) |
| get state | 50 MB | 762.8 (874.5) | 253.0 (436.3) | 316.9 (405.3) | 2579.3 (3100.3) |
| enqueue | 1 message | 9.6 (10.2) | 10.5 (11.3) | 14.5 (17.5) | 1067.0 (1171.2) |
| dequeue | 1 message | 6.7 (7.0) | 6.9 (8.1) | 12.2 (16.0) | 1025.2 (1057.0) |
| ack | 1 message | 5.7 (6.4) | 6.3 (6.4) | 9.6 (9.9) | 972.5 (1089.2) |
| enqueue | 1,000 messages | 16.8 (21.3) | 20.5 (24.6) | 17.7 (22.9) | 1396.2 (1465.1) |
| dequeue | 1,000 messages | 12.7 (29.1) | 25.1 (29.0) | 20.9 (24.8) | 1381.1 (1397.7) |
| ack | 1,000 messages | 9.6 (11.5) | 12.3 (15.0) | 10.0 (11.2) | 1290.6 (1339.3) |
| dequeue task | 200 B | 13.5 (14.5) | 12.8 (16.2) | 14.7 (18.6) | 1022.5 (1055.9) |
| complete task | 200 B | 7.0 (7.4) | 8.2 (8.2) | 7.9 (12.3) | 951.6 (1105.7) |

The script's first version started a JVM for each round, and showed Java at about 1.5 times Python on small calls. That was mostly
the JIT compiler; one JVM now serves all rounds, and only the first rows still show its warm-up. Fixed repetition counts took
minutes for each row on a busy machine, so a round is now a fixed time.

| Gap | Cause | Decision |
|---|---|---|
| Python's 50 MB upload against curl's | It hashes the file before it sends it: 41 to 53 ms of CPU | Kept. The digest travels in the query, and lets the server refuse damaged bytes. curl sends none. |
| Python's dequeue of 1,000 against Java's | JSON: curl alone has two thirds of the gap | `binascii` without `base64`'s wrappers, slots and one clock read for the batch. Client CPU went from 3.0, 5.2, 3.0 ms to 4.8, 2.4, 2.6 ms, which is within the noise; `json.loads` is 1.0 to 2.3 ms of it. |
| Java's 50 MB transfers, at 2.2 to 3 times curl's in both runs | Over half of the gap is the client's SHA-256 | Kept; [the review](../measurements/review.md) has the numbers |
| The CLI, at about 1 s or more for any call | Starting a process and a JVM | Use `wayline work` or a library in loops |

## A handler that holds the GIL

`sum(range(3_000_000_000))` starves the renewal thread, so the task ran on two workers and never completed.

| Option | Why not |
|---|---|
| A native thread | The package would no longer be pure Python |
| Run the handler in a child process | Handlers would lose their globals and connections |
| Fork a renewing process | Unsafe with threads, and it pins a copy of a large heap |
| Start a second interpreter that renews only when the worker is overdue | Chosen |

Each worker loop writes its present task to shared memory, which costs no system call. The backup process looks every 100 ms, and renews at half of the
TTL, where the worker renews at two thirds. It does not renew for a stopped worker, and exits with it. The worker reads the backup's expiry before
it declares a loss. An `ssl.SSLContext` cannot be passed to a process, so a client with one has no backup.

## A worker's cost for a task

`workloads/interfaces/worker_rate.py --threads 64 --tasks 2000`, Python 3.10, three `packed` servers on the instant store, three alternating rounds. The load
average was 140 to 190 on 32 cores, so the rates are lower bounds and only the ratios of the CPU times mean much.

| Worker | Tasks/s | CPU a task, µs |
|---|---|---|
| 0.1.0 | 190, 247, 239 | 3,673, 3,769, 3,750 |
| The renewal thread starts only for a task that lasts 0.25 s | 249, 309, 323 | 2,857, 2,526, 2,626 |
| Also, the completion takes the next task | 463, 480, 501 | 1,629, 1,619, 1,430 |

A later series at a load average near 70 gave 230, 221 and 202 tasks/s against 443, 433 and 366. With 16 threads the new worker reached 427 to 436.

`task.complete()` inside a handler takes no next task. The handler may then set `stop`, or acquire the key that the next task would hold. A handler
returns a `Completion` to get the saving.

## asyncio

The protocol logic must exist once, and the package has no dependencies.

| Option | Why not |
|---|---|
| A core without I/O, with a blocking and an asyncio driver | The standard library has no asyncio HTTP client. Renewal would still need threads, because a handler can block the event loop |
| An asyncio core that the blocking client runs on a thread | `fork` does not copy that thread or its loop |
| `asyncio.to_thread` | Its pool has at most 32 threads, which long polls would fill. Cancellation would leave an acquisition polling for ever |
| The blocking client, with a thread for each open call | Chosen |

Only the last was built. It costs a thread start for each call (0.2 to 0.3 ms, above), so it suits hundreds of concurrent calls, not tens of thousands. A context variable
tells the retry loop of a cancellation, which ends polls and retries in one place.
