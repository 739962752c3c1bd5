# The loss of the first store endpoint made idle servers refuse every key

- Date: 2027-01-09

A model found it as a tester; release 0.3.0 has it too. Seven idle seconds after the first of two endpoints was killed, `/readyz` answered 503 and 0 of 20 acquisitions succeeded. After the loss of the second endpoint, 9 did.

**Cause.** `clocks`, `processes/` and `ping` are on the first endpoint. `StoreMonitor` saw only failed writes and declared the store down, so the router refused the calls that could succeed.

**Failed attempt.** A ping to every endpoint made those keys available. But its successes ended the silence of a server that alone lost the first endpoint, which then kept its roots: 30 of 40 acquisitions succeeded instead of all.

**Fix.** A silent server pings the other endpoints in turn, and refuses calls only if none of them answers. Those pings do not count for its status, so it still gives its roots to peers whose store responds.
On real processes, 11 of 20 acquisitions now succeed with one server, and 28 of 60 with three. With the first endpoint paused for 25 s, none of 20 leases of 14 s was lost.

**Cost.** Up to five more writes a second from each silent server with several endpoints. A call on the lost endpoint now waits for its timeout, as it does when any other endpoint is lost.

**Tests.** `EndpointOutageTest.outageOfTheFirstEndpointLeavesOtherKeysAvailable` failed before. `peersTakeOverFromAServerThatLosesTheFirstEndpoint` failed with the first attempt.
