# The input budget closed admitted calls without a response

- Date: 2027-01-09

A model found it as a tester of [that budget](incomplete-input-exhausts-heap.md), before any release had it. Of 2,600 long polls with a cookie of 8,200 bytes, 1,010 were closed on a heap of 512 MiB.

An open call's headers counted as input, and a waiting call is the least recently active holder. An authenticated call now reserves that memory, from at most 3/4 of the budget.
Without room it gets `OVERLOADED`; an urgent call, such as a renewal, proceeds unreserved. The same polls now get 1,192 results and 1,408 refusals. Release 0.3.0 served them all, without a bound.

`InputMemoryTest.callWithLongHeadersIsRefusedInsteadOfClosingAWaitingOne` failed before.
