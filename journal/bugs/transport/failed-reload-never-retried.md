# One failed read of a changed token file kept the old tokens

- Date: 2027-01-09

A model, as tester, rotated a token while the server had no free file descriptors for 2 s. From then on the removed token worked, and the new one was refused.

**Cause.** `ReloadingValue` noted the file's version before it loaded it, also if the load failed. Certificates and the Java client share the class.

**Fix.** It notes the version after a successful load, so each check tries again, at most once a second. A version's failure is logged once.

**Test.** `ReloadingValueTest`, which timed out before the fix.
