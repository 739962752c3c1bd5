# A worker for several queues starved a slow or rate-limited one

- Date: 2027-01-10
- Summary: After a refund, a queue keeps its slot for one poll, and its deliveries wait longer.

A model found it as a tester. Beside a queue with a backlog, one on a slow store got 1 call in 21, and a rate-limited one spent its tokens on refunds.

**Cause.** A poll without a reply for 0.5 s gives up its slot. Its delivery then waited 1 s for another, and was refunded, each time.

**Fix.** The poll after such a refund keeps its slot until its reply, and the one after a completion for three times that call's duration. Without the latter, the slow queue got only half as many calls as the other. For 5 minutes after a delivery has waited 1 s, that queue's deliveries wait up to 30 s. Polling without a wait was rejected: each idle queue would cost a request and a slot after every task.

**Cost.** A worker whose slots are all busy can hold one task of a queue for 30 s, which another worker could have run. A slot can be idle for one poll of 5 s after a refund.

**Tests.** `test_poll_after_a_refund_keeps_its_slot` and `test_delivery_after_a_refund_waits_for_a_slot` failed before.
