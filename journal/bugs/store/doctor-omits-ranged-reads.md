# `doctor` passed a gateway that dropped `Range` or changed ETags

- Date: 2027-01-09

A model found it as a tester. `doctor` exited with 0. Servers then acknowledged states that they could not read after a restart, or, with the changed ETags, never became ready.

**Cause.** The measurement read only whole objects, and took the tag of a compare-and-swap only from a write. Servers read segments by range, and take a root's tag from its read.

**Fix.** It also reads a range, and a read of a small object fails unless it has its write's tag. That costs four more reads on each endpoint. A server's start-up probe is unchanged: both faults only delay or refuse calls, and lose nothing.

**Test.** `DoctorCommandTest.gatewayThatIgnoresRangesFails` and `readsWithAnotherTagThanTheWriteFail`; both failed before the fix. The mock's reads used to have a constant tag.
