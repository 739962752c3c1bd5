# The status page and the runbook

- Date: 2027-01-08
- Summary: Where the status page gets its history, and how the page and the runbook are tested.

## Problem

The page showed present counts only. It could not tell why a job had failed, who held a key, or since when a backlog had grown. Nothing tested it, or the advice
in the operations page.

## Where the last hour comes from

| Option | Verdict |
|---|---|
| The browser records while the page is open | Empty exactly when someone is called |
| Prometheus | Not every cluster has one, and the page would need its address and credentials |
| An object in the bucket | Costs writes on an idle cluster, and has a gap during the outage that it should show |
| Each server samples the whole cluster | Survives a restart, but takes a status call for each pair of servers, with every queue in it |
| **Each server samples itself every 15 s, and the page merges** | Chosen. 241 samples of about 40 bytes, sent only on request |

A restarted server's part of the plots is lost. Servers share no wall clock, so samples are aligned by their ages. Percentiles cannot be added, so the plot has
the slowest server's. The backlog age covers all queues, and is withheld from a token that does not.

The other views call the public API, where a read costs a commit, so they do not refresh by themselves.

## Testing in a browser

The test needs six WebDriver commands, so it sends them itself; Selenium would have been a large dependency for that. The Firefox package of conda-forge does not declare GTK, and did not
start until `gtk3` was installed beside it.

Replacing the page every 2 s would cancel a click or a selection, and make a test's element references stale. The refresh therefore replaces only the nodes that differ.

## The runbook

A table of prose cannot be run. Each symptom is now a heading with commands. `RunbookTest` causes it on real processes, runs the blocks as they are written, and fails if a
heading has no test or a block was not run. Steps outside Wayline, such as repairing the store, are the test's own.

Writing it showed two gaps:

- Wrong credentials and a broken network were one counter. The metrics now have the store's status codes and latencies.
- The Kubernetes example advertised `[$(POD_IP)]:7400`. A server started with that on IPv6, but not on IPv4, the common case, because brackets were accepted only around an IPv6 address. Its test had
  compared only the variables' names. `KubernetesAddressesTest` now starts a server with their values.
