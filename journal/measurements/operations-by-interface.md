# The operators' calls through each interface

- Date: 2027-01-10
- Summary: With 100,000 groups or messages, every first page took under 0.6 s. Limits and schedules take one or two commits at any count.

`workloads/interfaces/run LAYOUT COUNT` at 49c2e6e4, with three servers on `s3-standard`. Other work kept the machine's 32 cores at a load of 100 to 190, which mostly slows the CLI's start.
A cell has the median milliseconds of three calls, with a count of 10 and of 100,000. The larger run has a bucket's maximum of 256 limits and 1,000 schedules.
Java and HTTP read one page. Python and the CLI follow pages until they have 100 results or the end, and the CLI prints every group.

| Operation | Layout | Java | HTTP | Python | CLI |
|---|---|--:|--:|--:|--:|
| list groups | `packed` | 143 / 191 | 161 / 271 | 134 / 203 | 698 / 19,451 |
| list groups | `objects` | 115 / 89 | 109 / 81 | 54 / 120 | 744 / 10,125 |
| list groups, none match | `packed` | 144 / 263 | 148 / 407 | 129 / 301 | 848 / 1,319 |
| list groups, none match | `objects` | 69 / 378 | 72 / 338 | 54 / 438 | 633 / 1,092 |
| describe group | `packed` | 284 / 349 | 319 / 338 | 322 / 344 | 790 / 1,019 |
| describe group | `objects` | 346 / 320 | 317 / 287 | 294 / 255 | 880 / 1,183 |
| messages of a small group | `packed` | 184 / 471 | 221 / 547 | 232 / 484 | 1,092 / 1,601 |
| messages of a small group | `objects` | 225 / 574 | 220 / 488 | 185 / 368 | 917 / 1,665 |
| messages of a key | `packed` | 235 / 312 | 211 / 337 | 182 / 2,182 | 991 / 3,337 |
| messages of a key | `objects` | 299 / 309 | 272 / 302 | 177 / 2,663 | 1,206 / 3,802 |
| pause | `packed` | 148 / 212 | 141 / 220 | 115 / 199 | 903 / 931 |
| pause | `objects` | 133 / 188 | 143 / 169 | 144 / 192 | 861 / 1,228 |
| resume | `packed` | 126 / 175 | 113 / 199 | 111 / 209 | 837 / 862 |
| resume | `objects` | 116 / 170 | 154 / 169 | 134 / 185 | 937 / 1,057 |
| redrive group | `packed` | 206 / 345 | 254 / 286 | 226 / 322 | 824 / 799 |
| redrive group | `objects` | 251 / 295 | 242 / 229 | 248 / 243 | 783 / 841 |
| put limit | `packed` | 137 / 119 | 146 / 169 | 124 / 123 | 744 / 690 |
| put limit | `objects` | 107 / 120 | 121 / 147 | 124 / 123 | 729 / 751 |
| list limits | `packed` | 79 / 80 | 88 / 69 | 62 / 71 | 666 / 591 |
| list limits | `objects` | 83 / 72 | 72 / 67 | 54 / 69 | 803 / 508 |
| put schedule | `packed` | 88 / 54 | 80 / 105 | 54 / 87 | 606 / 687 |
| put schedule | `objects` | 72 / 58 | 63 / 62 | 80 / 64 | 654 / 553 |
| list schedules | `packed` | 67 / 71 | 68 / 70 | 71 / 74 | 561 / 656 |
| list schedules | `objects` | 93 / 81 | 66 / 94 | 56 / 85 | 605 / 622 |
| backfill a year | `packed` | 135 / 118 | 105 / 157 | 129 / 129 | 607 / 670 |
| backfill a year | `objects` | 168 / 129 | 126 / 118 | 96 / 115 | 641 / 586 |
| cluster status | `packed` | 15 / 60 | 27 / 62 | 13 / 50 | 476 / 591 |
| cluster status | `objects` | 17 / 63 | 31 / 54 | 14 / 41 | 513 / 516 |

A redrive made 100,000 dead letters ready in 1.9 s in `packed`, and 2.3 s in `objects`; its row is for a group that has none left.
The widest gap is still the search for one key's messages, which [reads the whole queue](../decisions/operating-runs.md#what-remains).
