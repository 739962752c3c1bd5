# A key stayed leased to nobody after its verified claim was withdrawn

- Date: 2027-01-09

A model suspected this from reading, and another reproduced it in the simulation. A dequeue had claimed a task and was still reading its body. Someone asked for the task's key, whose partition confirmed the claim.
The read then failed, the partition withdrew the claim, and its one notice to the key was lost. The key stayed held for the whole visibility timeout.

**Cause.** `ClaimVerifier` asked about each lease once, but a claim that no consumer has received can still be withdrawn.

**Fix.** A verification lasts 5 s. The next request for the key, or a move of the partition, then asks again. Retrying the notice would not survive the loss of its sender.
A call that is already waiting does not ask again, so the key can stay held until the next call arrives.

**Cost.** While others ask for a task's key, its partition confirms the claim up to once in 6 s, by a commit.

**Test.** `DamagedMessageTest.keyIsFreedAlthoughItsVerifiedClaimWasWithdrawnWithoutNotice`.
