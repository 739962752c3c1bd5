# An installed application's threads outlived their key

- Date: 2027-01-10
- Summary: The handler's package under `python -m`, and the others of its distribution, count as the application.

A model found it as a tester. With the application in `site-packages` and its handler in `__main__.py`, a failed handler's thread wrote beside the next holder.

**Cause.** The handler's package was taken to be `__main__`, so the real one looked like a library.

**Fix.** `__main__` resolves to its package. The other packages in the `RECORD` of the handler's distribution count too; that lookup runs once, and only for an installed handler.

**What remains.** Code in another installed distribution is a library, whose daemon threads the worker cannot tell from a shared service.

**Test.** Both cases of `test_thread_of_an_installed_application_is_work` failed before.
