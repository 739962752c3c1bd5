# `work --wait` lost its consumers one by one, and exited early

- Date: 2027-01-09

**Found by** a model, as tester of the CLI.

**Symptom.** With one message a second, `work --concurrency 8 --wait 4s --max-messages 12` exited with 0 after 7 deliveries. Without
`--max-messages`, one task that outlasted `--wait` left a single consumer for its follow-ups.

**Cause.** Each consumer thread had its own `--wait`, ended when that did, and kept its share of `--max-messages`.

**Fix.** The consumers share one `IdleTimeout`. It runs only while no command does, and they end together, once each has had an empty poll
that began after the last command ended. No consumer that has reserved a delivery ends alone, so no reservation is lost. A failed start
with `--wait` now ends all consumers, after their running commands.

**Cost.** With a `--wait` below 0.5 s and several consumers, the exit can take 0.5 s longer.

**Test.** `WorkCommandTest.idleConsumerOutlastsItsWaitWhileAnotherIsBusy`.
