# An open upload failed when every server shut down

- Date: 2027-01-09

A model, as tester, sent SIGTERM to both servers during an upload of 10 s. The server received the whole body, and answered `UNAVAILABLE`: "has no reachable owner".

**Cause.** A server hands its roots over before it finishes its transfers, also when nobody is there to take them.

**Fix.** A server that has left for a shutdown owns every root while it sees no other owner. Its port is closed by then, so holders cannot renew; it therefore counts that time as an outage, and no lease
expires. A server that has left because of an alarm or a feature level owns nothing.

Delaying the hand-over until the uploads end was rejected, because it changes the documented order, and slows every rolling restart.

**Test.** `LastServerShutdownTest`, which got `UNAVAILABLE` in both layouts before the fix.
