# A floor from the time under tokens and message IDs

- Date: 2027-01-10
- Summary: Each load of a root starts its new tokens and sequence numbers above the time, so an undetected rollback repeats none.
- Supersedes: undetected-rollback.md

## Problem

A model, as a tester, restored a disk snapshot of the store while no server ran. Two clients then got one token, and both wrote.
The earlier entry argued that this has no fix, because the bucket is byte for byte a state that it once had. That proves only that the bucket
cannot reveal the rollback. Uniqueness needs no detection, and the time is information from outside the bucket.

## Design

A generation has 2^40 numbers, and `recover` relies on all of them being below the next generation's. So the floor is an offset inside the generation.

| Option | Verdict |
|---|---|
| The wall time modulo 2^39, as `number_offset` had it (the prototype) | Wraps in September 2039, and a clock in any year lands inside the range |
| Milliseconds since 2027 | Ends in 2061 with no numbers left. A bucket that 0.4.0 recovered has an offset of 1.5e11, and would have no floor for over four years |
| The time alone, scaled to 2^53, without generations | Orders every restore, but `recover` would then trust clocks to fence old leases |
| **1 a millisecond from April 2022, and half of that from 2039 to 2065** | Chosen. It continues the offsets of 0.4.0, and leaves 2^37 numbers that no clock can take. A time outside gives no floor |

Only the first and the last were built. The floor is taken at the load, not at each grant, because a run of messages needs consecutive numbers, and a rollback always causes a load.
Versions keep counting by one, as documented. Release 0.4.0 already handles such numbers after a recovery, so the floor needs no feature level.

## Which clock

The first version used the server's wall clock. One that is 20 years ahead would have left the keys that it loaded without a floor for 20 years. The second took the median of
that clock, [the store's](store-date-header.md) and the cluster time. The median alone is wrong for the snapshot of a store's virtual machine, which resumes with its old clock; the cluster time then follows the store's.
So the server's clock prevailed while it was at most 15 minutes later, the skew that S3 signatures allow.

A model, as a tester, then showed that the median was a wrong guess. After a rollback the cluster time follows whichever clock is behind, so it is no third vote, and a server that was 10 minutes slow lowered a token by 592,932.
The floor now takes the later of the two real clocks. If they are over 15 minutes apart it takes the earlier, unless the cluster time shows that this one has gone back. The tester also disabled the floor for a year with the operator's clock at `recover`,
so `recover` and `restore` take the earlier of theirs and the store's.

## A key that is ahead of the time

That tester also found that a clock which was 10 minutes fast leaves its keys above the floor for 10 minutes. Every history from a snapshot of such a key counted on from the same token.

No function of the two clocks can keep the *order* in all cases. Write the floor as the store's time plus g(d), where d is the server's lead. A store that goes back by d needs g(d) >= g(0) + d, and a fast server that is corrected needs g(d) <= g(0).
A store's clock is the likelier to be wrong at a rollback, because it resumes with its snapshot, so the later clock still wins. But *uniqueness* only needs a floor that keeps rising. Only the last option was built:

| Option | Verdict |
|---|---|
| A random step for a key that is above the floor | Each load takes the key further ahead, and 2^40 numbers leave few random bits |
| The time plus 15 minutes, for such a key | Stores nothing, but a skew of 1 ms between two servers would keep a busy key 15 minutes ahead for ever |
| Store the lead in the root, and keep it | The best order after a fast clock, but the root then stays exposed to a store that goes back, for ever |
| Store one number, and continue it by the earlier clock | The correction of a *slow* clock would look like elapsed time, and take the floor 5 minutes ahead |
| **Store the floor and both clocks, and continue it at half rate** | Chosen (`TimeFloor`). The elapsed time is the smaller of the two that did not go back. The time catches up after twice the lead. A root stores nothing while the clocks agree within 2.4 s |

`FastClockRollbackTest` takes three histories from one snapshot, after a fast server and after a fast store. With the planted bug `rollback-floor-stops-ahead`, which is the earlier behaviour, it fails.

## Cost

By the encoding, not measured: a token or sequence number takes 6 bytes in place of 1 to 3, in rows, request records and receipts. Row keys have a fixed width.

In a first run, over 40 of the simulation's test classes failed; the ones that I opened named token 1 or counted tokens. Directed tests now start in 2020, before the floor's origin, and keep their assertions.
Every random seed and the tests of rollbacks use the present time. Tests on real processes read the tokens that they used to assume.

## What remains

- Lost writes stay lost, and versions repeat until `recover`.
- Tokens can be lower than lost ones if a clock was fast in the lost history, or if a store that checks no signature's time resumes over 15 minutes back. A later load then repeats a lost token of the key only if it falls on that token's millisecond.
- A partition that takes over 1,000 messages a second outruns the floor, so its IDs can repeat. [Its receipts cannot](receipt-nonce.md). A key would need over 1,000 commits a second.
- A restore or recovery whose generation is below that of another history issues lower tokens, though not the same ones. Only `--min-generation` or [a server's file](local-rollback-evidence.md) knows that history.
  So the flag stays. So does a backup's count of its restores, which also separates busy partitions and needs no clock.

**Tests.** `ColdRollbackRun` runs on every 25th seed and in `ColdRollbackTest`. Three expected failures of `RollbackDetectionTest` and one of `RecoveryTest` now pass. Planted bugs: `rollback-repeats-numbers`, `rollback-floor-by-wall-clock`.
