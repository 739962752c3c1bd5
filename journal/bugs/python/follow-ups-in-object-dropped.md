# Follow-ups inside a returned object were dropped

- Date: 2027-01-10
- Summary: The check for nested follow-ups looks into objects of any class.

A model found it as a tester. A handler that returned a `FollowUp` inside a dataclass, a `SimpleNamespace` or `dict.items()` completed, and the follow-up vanished. The manual promises `TypeError`.

**Cause.** Only a list of container types was inspected.

**Fix.** `gc.get_referents` lists what any object holds, slots and C containers included, and runs none of its code. The search stops at code, threads, loggers, event loops and the task, which lead to the whole program.
An unstarted generator in a field of a dataclass or namespace fails too. Other iterators in objects do not, because many library objects hold one.

**Cost.** Time in proportion to the returned object's size. Java's handlers can return only a `Completion`.

**Tests.** Six cases of `test_result_that_would_drop_follow_ups_fails_the_attempt` failed before. `test_object_without_follow_ups_completes_the_task` is the control.
