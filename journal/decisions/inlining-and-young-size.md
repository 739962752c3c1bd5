# More inlining, a larger young generation, and other runtime settings

- Date: 2027-01-10
- Summary: Two JVM settings save 4 to 6% of a warm server's CPU time. Neither was kept: one slows a total crash, and the other gains 2% for less free heap. Nothing found brings `objects` near 0.60 ms.

## Problem

Two servers carry the fleet only if a cycle of `objects` becomes a quarter cheaper. Earlier trials of flags [could not resolve less than 10%](../measurements/memory-latency.md).

## Method

Four independent servers of 4 cores ran at the same time on a virtual machine of 32 cores. Each had its own store and generators on 4 more cores, a third of the fleet, TLS, and the ahead-of-time cache:
`peak.json --servers 1 --server-cores 4 --stores 1 --scale 0.333 --connections 10000 --secure --enqueue-batch 1000 --ramp 12 --warmup 30`, without preloaded keys.
The variants changed cores between runs. **These runs have no peers or forwards, and were stopped before their history checks.**

In one series of quiet runs, the unchanged server took 854, 856 and 847 µs a cycle. In a second it took 859, 821 and 793, so compare only within one run there. Over HTTP, identical servers of one run differed by up to 3%.

## Where the time goes

One profile over gRPC, 712 µs a cycle on a faster host:

| Part | Share, % |
|---|--:|
| Java code from the optimizing compiler | 47 |
| `send` and `writev` | 19 |
| `recv` | 1.5 |
| Collector | 4.7 |
| Compilers | 4.6 |
| Java code that is not optimized yet | 1.7 |
| Parking and waking loops | 2.1 |
| `malloc`, mostly BoringSSL's write buffers | 1.3 |
| Clock readings | 1.1 |
| The rest: TLS, handshakes with the store, hashing and copies | 17 |

## Options

CPU time in µs a cycle. The first series measured 45 s:

| Variant | Each quiet run | Change | CPU time of the warm-up, s |
|---|---|--:|--:|
| Unchanged, gRPC | 854, 856, 847 | | 76 to 77 |
| `G1MaxNewSizePercent=55` | 832, 835 | −2.2% | 76 to 77 |
| `MinInlineFrequencyRatio=0.1`, `FreqInlineSize=250` | 829, 825 | −3.0% | 85 to 87 |
| `MinInlineFrequencyRatio=0.1`, `InlineSmallCode=1600` | 838, 831 | −2.1% | 84 |
| Netty's pooled allocator without access checks or JFR events, `UseSystemMemoryBarrier`, `TrustFinalNonStaticFields` and `UseAVX=2` | 873, 850, 849 | None | 76 to 78 |
| Unchanged, HTTP | 968, 963, 962, 992 | | 81 to 84 |
| HTTP responses sent from a task of their own, as gRPC's are | 965, 956, 962, 956 | −1% | 81 to 85 |

One more run began on a contended host, and drained a backlog: 961 unchanged, and 957, 939 and 972 for the next three rows.

The second series measured 29 s. Each figure is followed by its control in the same run. "Both" is a young generation of 50% with `MinInlineFrequencyRatio=0.1` and `FreqInlineSize=250`:

| Variant | Quiet runs | Runs with 12 and 24% of steal time |
|---|---|---|
| Both, gRPC | 791 / 821, 758 / 793 | 1,014 / 1,047, 1,252 / 1,291 |
| Both, HTTP | 903 / 964, 934 / 999 | |
| Both and `InlineSmallCode=1600` | 903 / 821, 734 / 793; the first was still compiling | 1,103 / 1,047 |
| Both with a ratio of 0.2, and few loop optimizations | 808 / 821, 782 / 793 | 1,014 / 1,047 |
| Over HTTP, one copy of a body in place of two, and headers dropped before a long poll; against "both" | 934 / 903, 957 / 934 | |

Single runs on the faster host:

| Variant | Result |
|---|---|
| A cache trained on `objects` | 726 / 712, with the profiler |
| No unrolling, vectorizing, unswitching or peeling of loops | 716 / 712, with the profiler |
| `MinInlineFrequencyRatio=0.08`, `FreqInlineSize=325`, `InlineSmallCode=1500` | 689 / 687: the loops took 25 less, and the compilers 28 more |
| Five times the optimizing compiler's thresholds, and `Tier2InvokeNotifyFreqLog=14` | 845 / 687 |
| Cubic in place of BBR, in a C program with 3,000 loopback sockets | 13.0 µs a `send`, against 12.9 |

## What the gains cost

The question for these runs was whether the settings slow a recovery. Two clusters of three servers of 2 cores ran side by side, and all servers were killed once, at 3,000 cycles/s in `objects`.
The figures are cycles/s of 40 s. No run had a violation.

| Steal time, % | Unchanged | Young generation of 50% | Both |
|--:|--:|--:|--:|
| 2 | 2,954 | | 2,241 |
| 21 | | 1,905 | 1,514, with 2,198 failed calls |
| 16 | 2,094 | 2,224 | |

So **the inlining cost a fifth or more of the work after a total crash,** on either half of the machine. Crashes of the single servers above could not show that: every variant stayed far behind for the 20 s that followed.

The larger young generation alone:

| Test, one run each | 33% | 50% |
|---|---|---|
| One of three servers killed, at 2,800 cycles/s with 15,000 TLS connections and 10% of steal time: all pauses; the longest | 5.3 s; 160 ms | 4.2 s; 181 ms |
| Its CPU time a cycle; recovery | 1.51 ms; 5.3 s | 1.55 ms; 15.3 s |
| A synthetic program on a heap of 1,000 MB, with 200, 350 and 500 MB live and a sudden 150 MB more: evacuation failures | 0, 9, 14 | 2, 26, 12 |
| Its full collections | 0, 1, 4 | 0, 0, 4 |

The slower recovery is unexplained, and may be the host's. No quiet run was long enough for concurrent marking, which G1 should start earlier beside a larger young generation.

## Decision

The flags stay. A gain of 2% changes no result of the fleet, and [a server that runs out of room for survivors](young-generation.md) loses its roots. Deferred responses would wait behind a saturated loop's tasks, for 1%.
"Try more inlining and a young generation of half the heap" and "Try deferred HTTP responses and one copy of a JSON body" have the trials; both are reverted.

## Wrong guesses

- The compilers looked like the largest removable part, at 8 to 19% in profiles without the cache. With it they take 3 to 5% after the warm-up, and delaying them costs far more than that.
- The copies of JSON bodies were 11% of the allocation over HTTP. Removing one of the two saved no time.

## What stands in the way

A server with no peers at all takes 690 to 860 µs a cycle, depending on the host, and 110 more over HTTP. So free forwards and peer links would not reach 0.60 ms either, and all settings together give 4 to 6%.
The largest part is one `send` for each call and store request, which only fewer calls and requests would reduce.
