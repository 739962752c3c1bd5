# A server that started after a rollback granted held keys

- Date: 2027-01-09

A model found it as a tester. Two idle servers ran while the store came back from a snapshot whose member list lacked them. A third server started, and granted thirty held keys again
for 6 to 10 s. A new process has no witness from before the rollback, and idle servers checked theirs only after a commit.

Nothing in such a bucket tells the new server whom to ask, so the running ones must raise the alarm first. Each now reads its witness every 400 ms, and a starting server confirms
the alarm no sooner than 1 s after it has read the format. It loads the clock readings before that wait; otherwise a dead holder's lease ended 0.8 s later after a total crash.

The polls also show an idle server an outage of the store, so its holders get their grace period: `holderCanRenewAfterAnOutageInWhichTheNewOwnerSentNoWrite`, an expected failure until then, passes on 20 of 20 seeds.

An idle server sends 2.5 reads a second to each endpoint, and as many writes where those reads are stale. A start takes up to 0.8 s longer.

The fix depends on time, and no other is possible: a running server that is paused, or whose requests hang, looks to the new one exactly like no server at all.

`RollbackDetectionTest.serverThatStartsBesideAnIdleOneRefusesTheBucket` shows it at four phases of the poll.
