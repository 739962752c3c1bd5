# An edited receipt added to a closed group, and revealed a foreign key's token

- Date: 2027-01-09

Models found both, one by reading and one as a tester. A receipt's checksum has no secret, so a client can change any field.

With another `group` in its receipt, a completion added follow-ups to a closed or finished group. A task needs no hold on its own group, and the frontend took that group from the receipt.
Every completion whose follow-ups name a group now asks the task's partition, which compares the receipt's group with the stored one and answers `INVALID_ARGUMENT`. A partition on a server of 0.3.0 does not compare them.
A completion that names only its own group costs one more call between servers, and no store write, since a task's group never changes.

With another `key`, the refusal of an `Extend` named that key's newest fencing token, although the bearer token did not cover the key. The refusal of a receipt now omits it, so it is the same for any key.
Such a receipt could never change the key, whose lease must belong to a task of the request's queue.

Signing receipts was rejected: it needs a secret that all servers share and that outlives them, and receipts of 0.3.0 have no signature.

`ReceiptTest.editedGroupAddsNoFollowUpToAClosedGroup` and `editedKeyRevealsNoTokenOfThatKey` fail without the fixes.
