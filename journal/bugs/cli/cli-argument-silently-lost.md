# The CLI exited with 0 after it had dropped or altered an argument

- Date: 2027-01-09

**Found by** a model, as tester of the CLI.

**Symptom.** `queue enqueue jobs "-h db1"` and `state put key -hello` printed the help, exited with 0 and stored nothing.
`lease run key df -h` did so without running `df`. An argument that was not UTF-8 was stored with U+FFFD in place of its invalid bytes, so
two Latin-1 unique IDs became one, and the second message was dropped.

**Cause.** picocli reads `-hello` as clustered options that start with `-h`, and a help request suppresses every other error. The JVM
replaces invalid bytes before `main` runs.

**Fix.** A help request beside an operand or an unmatched argument exits with 2. Turning off clustered options was rejected: it leaves
the values `-h` and `--help`, and it would refuse `state get -oFILE`. An argument with U+FFFD is compared with `/proc/self/cmdline`, and
refused unless the caller really passed that character.

**Cost.** `wayline queue enqueue jobs --help` is now a usage error; `wayline queue enqueue --help` prints the help. Off Linux, an
argument with a real U+FFFD is refused. A command whose only operand is exactly `-h` still cannot be told from a help request.

**Tests.** `ArgumentsTest`, and in `CliCommandsTest` `explainsBadInput` and
`storesAReplacementCharacterThatTheCallerPassed`.
