# Refusing a different list of store endpoints

- Date: 2027-01-08
- Summary: A server refuses a list of store endpoints that differs from the bucket's.

An object's name selects one of the `--store-endpoint` URLs. Only a sentence in the documentation required all servers to
list them in the same order. A server with another list finds no root where it looks, creates a second one by CAS, and issues
fencing token 1 again. That breaks P1 through one typing mistake, and nothing reports it. It was found by reading the adapter.

| Option | Why not |
|---|---|
| Store the URLs in `format` | Addresses change, and servers may reach one store through different proxies. `format` itself moves when the first URL does |
| Store the endpoint count in `format` | Misses a changed order and a replaced store |
| Store "index i of N" on each endpoint | Refuses several gateways to the same data, which are safe in any order and number |
| A random ID on each endpoint, and on each the table from a name's first digit to an ID | Chosen (`RoutingCheck`) |

Both objects are created by a conditional write before they are read, because a read that finds nothing proves nothing.
They never change, so any version that a read returns is the right one. `RoutingCheckTest` has nine refused lists, three
accepted ones, and concurrent first starts.

## Costs

- Four store round trips at start-up. The first version visited the endpoints one after another, which is 64 round trips
  for 16; they now run in parallel. This was counted, not timed.
- A server does not start while one of its endpoints is down. Running servers are not affected. Checking an endpoint at
  its first use would avoid that, but puts a state check on every request and a fatal error into a serving process.
- Two first servers with different lists can each win on one endpoint. Both then exit, before any data is written.
- A list that shares no store with the first is a different bucket, and cannot be told from a new one.
