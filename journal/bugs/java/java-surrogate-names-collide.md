# The Java client mapped different names to one

- Date: 2027-01-09

A model found it as a tester. Two enqueues whose `unique_id` ended in different halves of an emoji were both acknowledged, and only one message existed.

Protobuf's Java encoder replaces an unpaired surrogate with `?`, so the server never saw it. HTTP, and thus Python, already refused such text.

The client now checks every string of a request, and fails the call with `INVALID_ARGUMENT` before it sends anything. That costs one walk of each request on the caller's thread.

`RequestTextTest.refusesAnUnpairedSurrogateInAnyField` failed before.
