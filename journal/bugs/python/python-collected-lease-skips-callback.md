# A garbage-collected lease expired without its loss callback

- Date: 2027-01-09

A model found it as a tester. A function acquired a key, registered `process.kill` as the loss callback, and returned only the process.
Renewal ended, another client got the key, and the process ran on.

The handle's finalizer stopped renewal without a reason, which counts as a release.

Collection is now a loss, so the callback runs at once, while the key is still held. Letting the callback keep the handle alive was
rejected: a forgotten lease would hold its key for the life of the process. There is no cost.

Test: `test_collected_lease_runs_its_loss_callback`.
