# Two servers that had each proved a rollback kept serving

- Date: 2027-01-09

A model found it as a tester of [the fix that stores the alarm first](lagging-reads-suppress-alarm.md), before any release had it. Roots of several servers went back while reads lagged by 1 s.
Each logged the alarm, and acknowledged writes for the 45 s that were observed. After one of them stopped, its held keys were granted again with the same tokens.

A server ignored the alarm while it fenced its peers, and a fence succeeds only once the peer has stopped writing its witness. So they waited for each other.

A server with a proof now stops its commits and its witness writes at once, and fails `/readyz`. Only giving up its roots waits for the fence. My first version left it ready during that wait, which the tester's script rejected.

`RollbackDetectionTest.rootsOfSeveralServersThatWentBackStopThemAllWhileReadsLag` failed before.
