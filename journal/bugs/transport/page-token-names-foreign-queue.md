# A page token revealed a foreign queue's name

- Date: 2027-01-09

A model, as tester, listed queues with a token that is limited to a prefix. `next_page_token` was the name of a queue outside it.

**Cause.** `ResultFilter` assumed that a page token is the page's last name, but the catalog uses the next page's first name. The test's fake node had the same wrong assumption.

**Fix.** A result ends only where the token itself is a visible name. Key listings build their tokens from the caller's prefixes, and were not affected.

**Test.** `AuthorizationTest.queueListAndItsPageTokenOmitNamesOutOfScope`, whose fake now pages as the catalog does. It failed before the fix.
