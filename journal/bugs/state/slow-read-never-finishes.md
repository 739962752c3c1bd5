# A slow download never finished while its state was being replaced

- Date: 2027-01-09

A model that tested release 0.3.0 downloaded a state of 50 MB at 500 kB/s while its holder replaced it every 10 s. Each attempt broke off after 21 MB, because a replaced value's chunks
were deleted after a fixed 30 s, and a retry starts again at byte 0.

From feature level 3, a server that has been reading a blob for a second asks the key's owner every 10 s to keep it for 40 s (`BlobHolder`). The owner's `Deleter` postpones
the chunks, whether a write or the sweep has asked for their deletion. A delay in proportion to the size would have kept gigabytes for hours without any reader.

The hold is only in memory, so a download can still break off if the key changes its owner during it; the retry then finishes. The cost is a command every 10 s for each slow download, and the
replaced value's space until 40 s after it. `SlowDownloadTest` shows it.
