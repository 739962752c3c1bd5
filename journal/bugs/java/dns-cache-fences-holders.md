# The JVM's DNS cache fenced holders after the servers had moved

- Date: 2027-01-09

A model found it as a tester. All servers behind one name restarted on other addresses, and `lease run` lost leases of 5 s and 15 s.

**Cause.** The first reconnection resolved the old address, which the JVM caches for 30 s, and a failed lookup for 10 s. The new server ran the lease's clock meanwhile.

**Fix.** The `wayline` command caches both for 1 s. That covers its servers too, which resolve their peers and the store. Python has no cache.

**Cost.** Up to one lookup a second for each name while connections are opened. New connections fail sooner when DNS does.

**The Java library.** The cache belongs to the application's JVM, and `InetAddress` has no lookup that bypasses it. But its key is case-sensitive, and DNS is not.
So while an endpoint is suspect, `UncachedResolver` looks its name up in a spelling that changes each second, and every second connection uses the result (2027-01-10).
A resolver that is case-sensitive leaves the other connections as they were. The JDK's own hosts file is one; glibc resolved `LocalHOST`.

**Failed attempt.** Setting the property when a client is created changes nothing once the application has resolved any name, because the JDK reads it once. It would also change every other lookup of the application.
Passing the varied name to gRPC changed nothing, because gRPC converts it to lower case.
A DNS client of the library's own was not built: it would ignore the system's other sources of names.

**Test.** The case `java_dns_cache_delays_failover` requires the CLI and the library to succeed, which both failed before. Its hosts file now lists every spelling, to match DNS; no real DNS server was tried.
