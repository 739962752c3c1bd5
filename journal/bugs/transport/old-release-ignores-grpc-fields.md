# Release 0.2.0 ignores newer gRPC fields

- Date: 2027-01-09

A model compiled this from the journal and the changelog. It was confirmed by reading the release's source, not by running its binary:

```sh
git grep DiscardUnknownFieldsParser 7ed5091 -- server/src/main
git show 7ed5091:api/src/main/proto/wayline/v1/wayline.proto | grep -A4 'message RedriveQueueRequest'
```

Its `MessageBuffer` discards unknown fields, and its `RedriveQueueRequest` has no `message_ids`. So it redrives every dead letter when a newer client names a few.
It likewise drops a message's `attributes` and `priority`, and a read's `version` and `after_version`. HTTP refuses unknown fields.

No later release can fix this, because the old server drops the field before any other server sees the call. The Java client and the CLI detect such a server before a redrive and after a read of a version.
Other uses of these fields must wait for the end of the upgrade.

Releases 0.3.0 and 0.4.0 discard unknown gRPC fields silently too; `CodecTest.batchesSurviveFrameBoundariesAndUnknownFields` asserts that. No present client sends a field that 0.4.0 lacks.
A later release must therefore not add a request field whose absence widens a call's effect, unless it also adds a new operation or its clients check the servers' version.
