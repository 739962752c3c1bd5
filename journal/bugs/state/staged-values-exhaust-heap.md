# Staged values exhausted the heap

- Date: 2027-01-09

A model that tested release 0.3.0 staged 8 values of 64 KiB under each of 600 leases, and then renewed them all. A server with a heap of 1 GiB exited with `OutOfMemoryError`. A small staged value is
part of its lease's row, which no flush shrinks, and each renewal copies that row several times. Admission counted the bytes once, and only against half of the heap.

Such values now have a budget of their own: an eighth of the memory for roots, of which one owner or queue may take two thirds. Beyond it, a staging gets `OVERLOADED` until leases end.
Writing each value as a chunk would have needed no limit, but a state of up to 64 KiB must arrive with its grant. A row for each value would have changed the storage format and the backups.

The cost is that refusal: with a heap of 1 GiB, one queue's tasks can have about 21 MiB of small values staged at once on a server. `StagedValueMemoryTest` shows it.
