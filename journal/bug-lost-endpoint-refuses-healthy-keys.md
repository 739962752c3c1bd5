# The loss of the first store endpoint makes idle servers refuse every key

Open. A model found it as a tester; release 0.3.0 has it too. Seven idle seconds after the first of two endpoints was killed, `/readyz` answered 503 and 0 of 20 acquisitions succeeded. After the loss of the second endpoint, 9 did.

`clocks`, `processes/` and `ping` are on the first endpoint. `StoreMonitor` sees only failed writes and declares the store down, so the router refuses the calls that could succeed.

**Failed attempt.** A ping to every endpoint makes those keys available. But a server that alone loses the first endpoint then keeps its roots: 30 of 40 acquisitions succeeded, where all do today. A fix needs a status for each endpoint, in heartbeats too.

`EndpointOutageTest.outageOfTheFirstEndpointLeavesOtherKeysAvailable` is the expected failure, and `peersTakeOverFromAServerThatLosesTheFirstEndpoint` fails with the attempt.
