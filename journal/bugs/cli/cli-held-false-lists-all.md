# `key list --held=false` listed every key

- Date: 2027-01-09

**Found by** a model, as a tester.

**Cause and fix.** The option was a primitive boolean, so `false` looked like its absence. `--held=false` now lists the free keys, and `--free=false` the held ones.

**Test.** `KeyCommandTest`.

The first fix refused `--held=false --free=false`, which 0.3.0 accepted; a second tester found that. It lists every key again (`KeyCommandTest.listsEveryKeyIfBothFiltersAreOff`).
