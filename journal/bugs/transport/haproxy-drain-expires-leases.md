# Behind HAProxy, a graceful stop of the last servers expired leases

- Date: 2027-01-09

A model found it as a tester. After SIGTERM to all servers, 5 of 8 Python holders with a TTL of 4 s lost their leases.

A stopping server fails `/readyz` and sheds its HTTP connections, but runs its lease clock through `--drain-delay`. With no ready server, HAProxy refused every new connection, so no renewal arrived.

**Fix.** While no server is ready, `deploy/haproxy.cfg` uses those that pass `/healthz`. Another balancer that checks `/readyz`, such as a Kubernetes service, needs the same rule, or a TTL well above `--drain-delay`.
Keeping the shed connection in Python would not help, because the server closes it too.

**Cost.** A second health check for each server.

**Test.** With HAProxy, the tester's case now lost 0 of 8 leases. `HaproxyConfigurationTest` checks only the file's text.
