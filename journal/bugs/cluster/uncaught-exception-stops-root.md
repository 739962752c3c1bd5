# An exception outside a root's rules can stop the root

- Date: 2027-01-09

A model saw this when it [injected exceptions](../../decisions/simulating-late-requests.md) into the router and the store client, and then restricted the injection to rules. No known input causes such an exception; it takes another defect.

`TaskScope` reloads a root after an exception in its rules. The callbacks of the router and the store client run outside that scope, and so did `Committer`'s handling of a write's result. The event loop logs their exceptions and continues, with the step half done.

| One injected exception | Result in the simulation |
|---|---|
| Below `Committer.onCommitted`, during the first enqueue of a queue | All of 20 enqueues fail, in both layouts |
| Below `Router.submitCall` | In some runs, a call gets no answer by its deadline |
| Below `StoreRequest.handleResult`, `passBarrier` or `Router.receiveForward` | An enqueue 10 minutes later succeeds |

The first row is fixed: `Committer` now handles a write's result in the root's scope, which loads the root again. That costs nothing in normal operation.

The rest stayed open at first. With that guard, exceptions at every clock read below `StoreRequest.handleResult` during one enqueue still fail the next 20, because the results never reach the root. A guard around each callback cannot restore the shared counts of the request scheduler. The general fix is to exit on any uncaught exception of a loop,
which turns a defect that one request triggers into a crash of every server, and was not built.

**Failed attempt.** `StoreRequest` caught an exception from its handling of a result, and gave its handler a failure with an unknown outcome instead. That changed no count, in either layout:

| Exceptions during one enqueue, below | Of 20 enqueues a minute later, with and without the guard |
|---|---|
| `StoreRequest.handleResult` | All succeed. Without that minute, none does |
| `StoreRequest.deliverResult` | None succeeds. The handler has already begun, so it cannot get a second result |
| `CommitBarrier.runCheck` | None succeeds. The check counts as running, and has no request that could fail |

**Fix (2027-01-10).** The process now exits after any exception that escapes a task, a timer, or a callback of the store or a peer (d0f84628, "Exit after an exception in a task or callback of the core").
Exceptions in a root's rules, and in the synchronous part of a request, are still contained, and those are where a request's content acts. The risk above remains for the rest; a server that silently stops a shard seemed worse.
The host does it, and not a wrapper of the core's ports, which would hide each new default method. `ServerFaultsTest` throws at each of the four sites in a real process, and `UncaughtExceptionTest` shows that the peers then answer.
