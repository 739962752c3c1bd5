# Two expiries in one root waited 30 s each

- Date: 2027-01-10

`BlockedLoopTest` failed whenever two of its keys shared a shard, and their deadlines were more than a commit apart. The second key was still held 40 s after its deadline, where the limit is 30 s.

**Cause.** A deadline needs a commit that started after it, and only the earliest row asked for one. While a blocked loop delayed that row, an idle root made no other commit. The second row's commit then came 30 s late,
and its own wait for the loops began at the end of that commit's grace period.

**Fix.** The latest due row asks for its commit too.

**A wrong guess** was that one slow commit had used up the test's margin of a second.
