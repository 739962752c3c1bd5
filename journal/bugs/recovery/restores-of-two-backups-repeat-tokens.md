# Restores of two backups of one bucket repeated fencing tokens

- Date: 2027-01-09

A model found this while it fixed [the second restore of one backup](second-restore-repeats-tokens.md). Each backup counts only its own restores. So an operator who restored Tuesday's backup, ran workers
on it, and then went back to Monday's, got the same generation and the same tokens twice.

The two commands share no storage, only time. From feature level 3, a restore starts its numbers within its generation at the wall clock's milliseconds modulo 2^39 (`Format.number_offset`). A grant needs a commit,
so a key's token rises by less than one a millisecond, and the later restore starts above all tokens of the earlier one. A wrong clock takes nothing away from the generations' promises.

**Cost.** A restored bucket has 2^39 numbers for each key and partition, at least, where it had 2^40.

## What remains

`--min-generation` is still needed in these cases:

- The other backup's restore had a higher generation, because it was its second or followed a recovery. Tokens then do not repeat, but are lower.
- [The backups are from release 0.3.0](restores-of-old-backups-repeat-tokens.md), whose servers refuse the new field.
- The clock went back between the restores, or crossed a multiple of 2^39 ms, which it next does in 2039.
- Versions or message IDs rose by over 1,000 a second on average, for one key or partition. Those can repeat.

Taking the generation itself from the clock would order all restores only if none were ever ahead of the clock. But a repeated restore must add a generation without trusting any clock, and 8,191 of them
allow at most one a day.

**Test.** `RestoreGenerationTest` shows the fix, and the first two remaining cases as expected failures.
