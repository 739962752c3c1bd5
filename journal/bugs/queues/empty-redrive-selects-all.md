# A gRPC redrive with an empty selection redrove every dead letter

- Date: 2027-01-09

A model found this in an independent check, and it was then documented as a limit. Protobuf cannot tell an empty `message_ids` from none, so a program whose filter had selected nothing redrove everything.

The request has a new field, `all`. The RPC `RedriveQueue` now refuses a request that has neither it nor an ID. Release 0.3.0 ignores the field, so a program can set it before the upgrade.

Inside `Exchange`, such a request still redrives everything. The Java client and the CLI of 0.3.0 send exactly that to redrive all, and must keep working; nothing in their requests tells them from another caller.
Their own redrive by ID never sends an empty list.

`GrpcTest.redriveWithoutMessageIdsNeedsAll` fails without the fix.
