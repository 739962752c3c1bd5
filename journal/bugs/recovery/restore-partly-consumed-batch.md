# A change of layout corrupted a partly consumed batch

- Date: 2027-01-09

A model, testing the operator's tools, enqueued 10 messages, consumed one, and restored the bucket in the other layout. Both commands exited with 0. Four of the nine messages were
lost, four had another's body, and the partition then failed every dequeue.

A run in an object advances its `offset`, while a small inline run is trimmed. The conversion made a run inline and kept its offset, which no server does. `LaneCursor` then trimmed
the payload without clearing the offset, so each dequeue skipped that many bytes, and committed the loss. `BackupTest` missed it, probably because its larger payloads push a root's runs into an object.

`LaneCursor` now clears the offset, so a bucket that 0.3.0 has converted delivers correctly unless a server has already taken from the batch. The conversion also drops the consumed bytes, because
an older server may open its result. The upgrade from format 1 passes runs through unchanged, and is covered by the first change. The other two places that make a run inline, `RunDeletions` and `MoveRules`,
already cleared the offset. The fix costs nothing.

`LayoutConversionTest` shows both halves: `smallInlineRunWithAnOffsetIsDeliveredWhole` and `conversionDropsTheConsumedPartOfARun`.

`ConversionPropertyTest` looks for the kind. It fills a bucket by random calls, converts it twice, and compares every listing, state version and delivery with the original's.
