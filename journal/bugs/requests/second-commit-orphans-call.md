# A handover between a release's two commits left it unanswered

- Date: 2027-01-09

A model found it as a tester, before any release had it. With a retention of 3 s, SIGTERM to one server made releases on another hang for 10 s and end as unknown.

A slow commit is followed by a second, which restarts the key's idle time. The committer had removed the call from its open ones after the first, so neither a reload nor a handover passed it on.
`Root.reopenCall` now adds it again, marked as possibly applied, so that the next owner replays its record.

`SecondCommitHandoverTest` failed before, in both layouts.
