# An exception after a root had closed ended the server

- Date: 2027-01-10
- Summary: Abandoning a late grant contains its own exceptions.

Seed 8009165 of the simulation ended with an exception that it had injected into a partition's call on a key. A model traced it.

**Cause.** If a key grants a lease after the partition's root has closed, `KeyClient` abandons it. That runs outside the root's scope, which contains the exceptions of all other rules, so one reached the loop, and a real server would exit. No real exception is known there.

**Fix.** It is logged. A closed root has no state to discard, and `ClaimVerifier` ends the lease. That costs nothing.

**Test.** `UncaughtExceptionTest.serverSurvivesAnExceptionWhileAClosedRootAbandonsALease` fails without the fix.
