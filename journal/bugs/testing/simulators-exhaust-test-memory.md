# The test suite could exhaust the machine's memory

- Date: 2027-01-09

A model saw three runs of tests freeze a machine of 125 GiB for one to two minutes, until the kernel killed a process. Unrelated tests then failed on their timeouts. Other work shared the machine each time.

**Cause.** In one such freeze, 82 GiB were shared memory, and no process showed them as resident. Each store simulator uses ZGC, which commits its initial heap in a memory file: a 64th of the machine's memory, here about 2 GiB.
Parallel test classes run dozens of simulators.

**Fix.** A simulator starts with a heap of 64 MiB. Its limit is unchanged.

**Test.** None asserts a machine's memory. The size of the simulators' memory files was compared before and after.
