# A resumed session kept a replaced certificate

- Date: 2027-01-10
- Summary: A refusal ends the resumption of its TLS session.

A model found it as a tester. An application loaded a renewed certificate into its `SSLContext`. Once the old one had expired, every call was refused for good.

**Cause.** The client kept resuming the old session, and saved the ticket of each refused connection too.

**Fix.** It forgets the session when a server refuses its certificate or token, and closes its idle connections, so the next call makes a full handshake. Forgetting the session alone failed on the real server, because the refused connection stayed in use.

**Test.** The refused case of `test_another_endpoint_resumes_the_session_unless_it_was_refused` failed before.
