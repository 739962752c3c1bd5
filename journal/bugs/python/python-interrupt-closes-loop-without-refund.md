# An interrupt inside an asyncio handler lost the other workers' refunds

- Date: 2027-01-09

A model found it as a tester. Ctrl-C on Python 3.10, or `sys.exit` in a signal handler, arrived while one handler ran synchronous code. The tasks of the other workers under `gather` became dead letters.

The exception left `asyncio.run` a second time during its cleanup. The loop was closed before those workers could delay the exit, which ended their threads.

Each asyncio worker now has a thread that delays the exit by up to 3 s once the loop is closed, without any help from the coroutine. That thread is the cost.

The same tester saw a loop of `aio` `receive_task` calls on Python 3.10 leave a task in flight after 7 of 44 interrupts. A call now treats an interrupt
inside its own coroutine, as while its thread starts, like a cancellation. That measurement was not repeated.

Tests: `test_exit_waits_for_the_refund_of_a_closed_event_loop`, `test_asyncio_call_that_is_interrupted_as_its_thread_starts_is_refunded`.
