# The CLI ignored `TMPDIR`

- Date: 2027-01-10
- Summary: A command's checkpoints and the CLI's copies go under `TMPDIR`.

A model found it as a tester. Checkpoints of up to 1 GiB went to `/tmp`, because the JVM does not read that variable. The CLI now uses it if it names a writable directory, and `java.io.tmpdir` is the default.
Setting that property in the launcher was rejected: Netty loads its native libraries from there, which a volume with `noexec` prevents.

**Test.** `CliJobsTest.filesOfACommandAreUnderTmpdir` failed before.
