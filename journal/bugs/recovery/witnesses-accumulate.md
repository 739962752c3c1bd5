# Each server start leaves objects for ever

- Date: 2027-01-09

A model found it by reading. Each start leaves a witness and a sentinel on each endpoint, and one entry of the process log, of about 20 bytes each. `recover` and `backup` take longer with their number. It is open.

A missing witness is the evidence of an emptied store, so deleting that of a paused server makes it take the whole bucket out of service. I built the deletion of the witnesses of each process that leaves the member list.
A server that resumed after a pause of 400 s then raised the alarm, so I removed it. These options were only reasoned about:

| Option | Why not |
|---|---|
| A server deletes its own when it stops | A killed one does not, and `recover` writes a marker for each entry of the log |
| Delete after a time; a server that has passed no check for that long exits without an alarm | A restore from an old disk follows exactly such an outage, and would go undetected |
| A stored floor for the process log, below which a server exits without an alarm | It seems sound. But every start and every alarm would need another CAS, and a mistake in it raises a false alarm or hides a true one |

`KnownCapacityIssuesTest.witnessesOfTerminatedServersAreDeleted` is marked as expected to fail.
