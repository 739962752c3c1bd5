# A refused ack made the Python worker discard the next message

- Date: 2027-01-09

A model found it as a tester. An operator deleted a message that was being handled. The worker's ack was refused, and the unrelated
message that the same reply delivered was never handled; with `max_attempts=1` it became a dead letter.

The client raised the receipt's error before it read `next`.

It now refunds that delivery. It does the same for a delivery or lease whose handle cannot be created, as when its state fails the
checksum, and for one that is expired by the local clock on arrival. The cost is one nack in those cases.

Tests: `test_next_message_of_a_refused_ack_is_refunded`, `test_delivery_whose_state_arrives_damaged_is_refunded`.
