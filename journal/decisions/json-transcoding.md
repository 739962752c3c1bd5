# JSON without reflection

- Date: 2027-01-10
- Summary: One table of fields translates between JSON and protobuf's binary encoding. Parsing takes about 40% less time, and a response is one buffer.

## Problem

Python workers use HTTP. In a profile of `packed` over HTTP, the loops took 930 µs a cycle, and 160 of them were specific to HTTP:

| Stage | µs | Largest parts |
|---|--:|---|
| Parsing JSON | 76 | Reflection 21; scanning a body for UTF-8, for a value's end and again in Jackson 18; names 8 |
| Printing JSON | 26 | The binary encoding 6 |
| Decoding the head, routing and the token | 40 | Netty's decoder 17, the URI 5, the token's SHA-256 4 |
| The response's head | 16 | Header objects, and a second buffer that TLS then merged |

The method is that of [the front end's profile](../measurements/front-end-cpu.md), at 0.15 of the fleet on a shared machine, one run.

## Options

| Option | Result |
|---|---|
| Protobuf bodies from Python | Not built. The library has no dependencies, and a codec in Python would cost the workers more than it saves the servers |
| Generated or hand-written parsers for the frequent operations | Not built. They would be a second path |
| Jackson's tokens into the binary encoding | Not built. It removes the reflection, but Jackson still skips each base64 value byte by byte |
| **An own reader into the binary encoding** | Chosen. The generated parser then builds the request, as for gRPC |
| An own decoder of the request's head | Not built. It has 1.5%, and Netty's is hardened against request smuggling |

`JsonField` holds what both directions need of a descriptor. A nested message's length is a padded varint, so nothing is moved. One test of 8 bytes at a time finds a string's end and its escapes.
The price is a JSON reader of 230 lines. `CodecTest` changes a body in 5,000 ways, and a strict Gson and protobuf's `JsonFormat` must read each accepted one as the same request.

## Result

"Translate between JSON and the binary encoding directly". The second profile is of `objects` at 0.4 of the fleet, so the stages are divided by `CompleteOperation`, which took 48 and 34 µs. One run each.

| Stage | Before | After | As a multiple of `CompleteOperation` |
|---|--:|--:|---|
| Parsing | 76 µs | 31 µs | 1.57 → 0.92 |
| Printing and the response's headers | 31 µs | 19 µs | 0.63 → 0.55 |

That is about 25 µs of a cycle, or 3%. The second profile also had [the tick](phased-loops.md), which lowers every stage. A pair of full runs of `packed` over HTTP
[showed no gain](../measurements/objects-cycle.md#the-whole-fleet), with 9% of steal time in the second.

## What the bench had hidden

Python's `http.client` sends a request's head and its body separately, so each real call cost the server two reads and two TLS records. The bench sends one. The library now does too
("Send a Python request's head and body together"); its gain was not measured.

## Wrong guess

Printing was expected to halve without Jackson's generator. Most of its time is the binary encoding and the first touch of each payload.
