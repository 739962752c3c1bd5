# `lease run` and `work` killed a filter that opened a named pipe

- Date: 2027-01-10
- Summary: A process that has a named pipe open only for reading is now an output filter.
- Supersedes: filter-under-timeout-killed.md (what remains)

**Found by** a model, as a tester. A reader such as `gzip -c fifo >log.gz &` was killed 1 s after the command's exit, and its output was lost. The exit status was the command's.

**Cause.** Only standard input was inspected.

**Fix.** Every descriptor is. It must be a named pipe, because servers keep anonymous ones for their own use. It must be read-only, because one that also writes never sees the end of its input. A reader that is still blocked in `open` has no descriptor, and is killed.

**Test.** `waitsForAnOutputFilterThatOpensANamedPipe` failed before. `killsAProcessThatAlsoWritesItsNamedPipe` is its control.

**What remains.** A process that has closed the pipe before the command's exit, and a subshell that runs further steps after the reader, look like any background job. They are killed with a notice, as documented. Sparing a reader's parent would hold the lease for ever under `while true; do cat fifo; done &`.
