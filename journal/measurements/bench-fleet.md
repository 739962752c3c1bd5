# The bench as a fleet: 30,000 connections, stored tasks and suspended workers

- Date: 2027-01-08
- Summary: What the bench needed for 30,000 connections, stored tasks and suspended workers, and what those loads showed.

## Sockets

`--protocol http` and `--connections 30000` failed with socket errors at an open-file limit of 20,000.

| Cause | Change |
|---|---|
| The generator count allowed two files for each connection, and none for anything else. A client without a healthy endpoint connects to all three, which is what 30,000 clients do when handshakes are slow | One socket for each client and server, and 1,000 files in reserve: 5 generators, not 3 |
| Scheduled enqueues open a socket each while the cluster stalls: up to 240,000 in one call timeout | A permit for each socket. Without one, the attempt is refused as `OVERLOADED` and retried, and the delay counts against the result |
| Only a third of the file limit could poll at a time, which hid idle workers from the servers | Removed |
| The library pings a silent connection. Over HTTP that takes a second socket and 13,000 requests/s for 10,000 idle workers, which no HTTP client sends | No ping while a request is open; its timeout ends it, as in the Python library |

**Tried and dropped: closing a client's second socket after 10 idle seconds.** Once calls took seconds, every completion overlapped a renewal and
opened a socket again, and TLS handshakes took 43% of a server's CPU time. The Python library keeps its idle sockets, and so does the bench now.
The JDK's TLS took 22% of the generator in the same run, so its sockets use BoringSSL, without session resumption.

## Batches depended on the generator count

Each generator filled its own batch from the keys that it owns. With three generators and `--enqueue-batch 1000`, three batches left at
nearly the same time every 375 ms, and with five it would have been five. A batch is now 1,000 consecutive arrivals, one every 125 ms, for any count.
Figures for the fleet from before this change are not comparable; run this bench with `--server-distribution` instead.

## Stored tasks

One new client sends `initial_tasks`, so its first batch states a partition count of 1. It keeps 8,000 tasks unacknowledged. Strictly sequential calls
would add over 3 minutes to each run of `stored-night.json`.

## A warm search

Every trial of `--find-max` began with a step from idle to nearly the capacity, and the backlog of its first seconds failed it. The rate now rises
during half of the warm-up. That corrects the figure and gains nothing: compare only with servers that were measured the same way.

## Loads that had not been run

On one 8-core virtual machine with `s3-standard`; one run each unless several are listed.

| Load | 7ed5091 | a9a3d14 |
|---|---|---|
| 300 Python processes, `packed`: median gap with batches / a fan-out | 311 / 303 ms | 106 / 107 ms |
| The same in `objects` | 319 / 323 ms | 204 and 307 / 181 and 195 ms |
| `many-queues.json`, `packed`, per million cycles; with 5,000 task queues instead | $5.39, $5.29; $5.56 | $5.31; $5.43 |
| A quarter of `sudden-queue.json` on one server, `packed`: delivery p99 | 230 ms | 239 ms; 325 ms in `objects` |

An eighth of `idle-after-peak.json` cost $0.023 (`packed`) and $0.015 (`objects`) an hour both before the load and ten minutes after it, and used no more CPU time afterwards.
