# Python 3.13 refused a CA that the servers and the CLI accept

- Date: 2027-01-09

A model found it as a tester. With a CA from a plain `openssl req -x509`, which has no key usage extension, every call failed its certificate check.

From 3.13 on, Python's default context has `VERIFY_X509_STRICT`. The client now clears that flag in the context that it creates, so it verifies the chain and the host name as on 3.10 to 3.12.
A context from the application is unchanged, and is the way to keep the strict checks.

Test: `test_authority_without_key_usage_is_accepted_on_every_python_version`.
