# Under eventlet, calls raised `AttributeError`

- Date: 2027-01-10
- Summary: The check of an idle connection falls back to `select`.

A model found it as a tester. Eventlet's monkey patch removes `select.poll`, with which the client checks an idle connection before it reuses it. Without it, the client now uses `select.select`, which eventlet implements for any descriptor.

**Test.** `test_connection_is_reused_without_select_poll` failed before.
