# Cleanup and memory in the upgrade from format 1

- Date: 2027-01-08
- Summary: Cleanup and memory while format 1 is converted.

## A sweep deleted live values

The space map counted a resident row's payload when the row was saved for a commit. In format 2 that lag is covered: a stored count or an adoption
keeps the object in the map. Format 1 has no stored counts, so a sweep that was a root's first call found the objects missing and deleted them.

Saving the rows at the end of the conversion would have fixed that one caller. Counting at each change removes the lag, so that was chosen. The
other counts (segments, request records, items, evacuations) change in the task that adopts their object. Three checks now guard the map:

- A row cannot reference an object that the map has forgotten.
- `replacePaged` compares `previous` with the pinned or inline row, and with the cached block if it references an object. It took 1.2% of a `packed` server's Java samples.
- The simulation compares every committed map with the root's rows.

The simulation had no format 1 at all. Converting queues back would need the old release's logic, but a key's root is simple, and it is the one that keeps
format 1 indefinitely. A fifth of the `objects` runs rewrite those, and sweep first. `lazy-space-map` is caught at seed 4.

In `StoredBucketTest` the root scan commits each queue a second after the start, so the test holds the catalog's writes until two sweeps have ended.
On 0.2.0 it then never finishes with the `objects` bucket of 0.1.0. It passes with `lazy-space-map` applied to the present code, probably because
the conversion now saves its rows between steps.

## A 274 MB segment crashed a 768 MiB heap

The upgrade held the segment, a sorted map of its entries, and every new row. It now reads the newest segment first, so the first entry of
an ID is final, converts it at once, and flushes every 4 MiB. Only the IDs remain in memory. An external sort would bound those too, but writes everything twice, and the
old server needed several times as much for the same entries.

A segment has one checksum. Converting first and verifying at the end would feed damaged entries to the rules, so a segment above 4 MiB is read twice:
once for its checksum and those of its ranges, and once for its entries.

## Serving before the roots are rewritten

See [old servers that resume](resumed-old-servers.md).
