# Replacing a damaged inline value

- Date: 2027-01-08
- Summary: A damaged inline value leaves its root readable, so that a holder can replace it.

## Problem

A damaged value in a segment or a chunk could be replaced, because its root stayed readable. A small value is inline, under the root's only checksum. One flipped bit
in it made the key unusable in `objects`, and the whole shard in `packed`. The root could not simply be rewritten: its token might have been the damaged part.

## Options

| Option | Verdict |
|---|---|
| Store every value outside the root | One more write and read in each cycle |
| Trust the rest of the root if the value fails its SHA-256 | Damage that spans the value and the token would issue a token again |
| A second copy of the token and the version | Loses the lease, the request records and the task results |
| A checksum of the root, encoded again without its values | Encodes each commit twice |
| **A second CRC32C that skips the values' byte ranges** (`RootCodec`) | Chosen: 6 bytes, and one pass that decodes no row. Its CPU cost was not measured |

`RootCodecTest` flips every bit of a root's message. Exactly those in a value are salvaged.

The next commit has a valid checksum, so it stores `is_damaged` in place of the bytes. That would destroy an intact value if only the reads had been wrong. So the same wrong bytes must
arrive ten times, where three suffice for an error.

## What remains

[One damaged byte is corrected](../bugs/store/damaged-root-blocks-shard.md) anywhere in a root. Larger damage to the token itself cannot be repaired from that object. The operator deletes it, and `wayline recover` puts a floor under all tokens and versions. Roots that were last written
before feature level 2 have no second checksum, and a value of up to 128 bytes in a segment shares its block's.
