# Listing, redriving and deleting single messages

- Date: 2027-01-08
- Summary: Listing, redriving and deleting single messages while they move between partitions.

## Problem

An operator could count dead letters, but not see one, learn why it had failed, or act on it alone. A page has to take under a second in a queue of 10,000,000 messages,
and a queue that nobody lists must pay nothing.

## Listing while messages move

A message can move to a partition that the listing has passed. I reasoned about these options, and built the last.

| Option | Verdict |
|---|---|
| Also list each outbox | Covers the transit, but not the arrival behind the listing |
| Stop moves during a listing | A read would change the queue, and nobody knows when a listing is abandoned |
| List the unmoved messages, and then the moved ones | Complete, but scans every row twice, with long series of empty pages |
| **Put each partition's last sequence number in the token; list the rows up to it, and then later rows with earlier IDs** | Complete, ends under continuous enqueues, and its second round is usually one commit |

A message that moves after it was listed appears twice. Avoiding that needs the set of listed IDs.

Visiting 64 partitions in turn would take 64 commits to find three dead letters. So a page asks all for their counts at once, and then reads those that fill it at once. That is three
commits in a row with the catalog's, and two within a partition. At first every reply waited for its partition's moves. Now only a partition's last page does; I have no clean measurement of that change by itself.

## Finding an ID

| Message | Method | Why |
|---|---|---|
| Dead letter | A lookup in each partition | Its row key can be its ID at no cost, and Bloom filters answer for the other partitions |
| Any other | A scan of the rows, without payloads | An index would add a row to every move, delay and retry |

A scan takes many tasks, and a failed delivery can enter a lane behind it, so it observes new rows. It can outlast a call, so a retry resumes it.

Rewriting a run without one message would read and commit up to 512 KiB for each of 1,000 IDs, and would fail on the damaged run that most needs it. A deletion therefore marks the row,
and the next reader drops the bytes.

## Figures

`wayline bench-capacity --data list_STATE`: 10,000,000 messages, three servers with 1 GiB of heap, `s3-standard`, all on one 8-core machine. The servers are restarted and answer one `GetQueue`. Then come
30 pages of 1,000. Each row is one run, in milliseconds. On a busy machine, other jobs raised the load average to 8 to 15.

| State | Layout | Machine | Median page | Slowest page | Redrive one | Delete one | Delete 1,000 | Delete a missing ID |
|---|---|---|--:|--:|--:|--:|--:|--:|
| Ready | `objects` | Quiet | 166 | 376 | | 689 | 704 | 478 |
| Ready | `objects` | Busy | 164 | 710 | | 586 | 723 | 602 |
| Ready | `packed` | Busy at first | 269 | 500 | | 968 | 993 | 569 |
| Ready | `packed` | Busy | 320 | **1,918** | | 1,533 | 1,485 | 736 |
| Delayed | `objects` | Quiet | 162 | 556 | | 698 | 13,951 | 11,707 |
| Delayed | `packed` | Busy | 189 | 468 | | 738 | 13,840 | 11,256 |
| Blocked | `packed` | Quiet | 163 | 396 | | 287 | 356 | 264 |
| Dead | `packed` | Busy | 200 | 565 | 417 | 210 | 509 | 371 |
| Dead | `objects` | Busy | 225 | **1,486** | 551 | 254 | 603 | 390 |
| Dead, with the last change below | `objects` | Less busy | 187 | 657 | 302 | 238 | 598 | 374 |

Two commits of about 70 ms are the floor of a page. Both misses are a first page. Without the `GetQueue`, that page also pays for connections and for loading the roots: five earlier
runs on the busy machine had 579, 1,030, 1,080, 1,127 and 4,011 ms.

Messages with distinct delays have a row each, which makes the 12 s scan the worst case. Its partitions read their blocks one request after another.

The first version made a ranged read for each dead letter's body, and its median page in `objects` was 379 ms. Reading an object whole after eight consecutive payloads gave the 225 above.
Dead letters of moved runs alternate between objects, so the eight need no longer be consecutive. The machine's load differed between these three runs, so part of the gain may be that.

## Rights and old servers

The documented monitoring token has `read` on every queue. Listing contents with that right would have exposed all bodies after an upgrade, so contents need `write`, like a dequeue.

Release 0.2.0 ignores `message_ids` over gRPC, and would redrive every dead letter. The Java client and the CLI therefore list first, which succeeds only once no such server runs.
