# The verdict of `prove` did not mention a limited generator

- Date: 2027-01-10
- Summary: The verdict says when the load was not sent on schedule.

A model found it by reading: `prove` printed the same `PASSED` line after the bench's status 3 as after 0. Only a line of the summary mentioned the generator.

**Cause.** It compared the bench's status only with that of a violation.

**Fix.** That status has a verdict of its own. The exit status stays 0, which is documented as "no promise was violated".

**Test.** `ProveCommandTest` checks the three verdicts. No run with a limited generator was made.
