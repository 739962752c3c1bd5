# Start-up time of the client commands

- Date: 2027-01-08
- Summary: Where the start of a client command spends its time, and what the class cache and the merged jar gain.

## Problem

A shell script starts a JVM for each operation, and the goal was well under a second. `lease acquire` loads about
4,800 classes (picocli, protobuf, Netty, gRPC) and took 1.46 s against a stub server that answers at once.

**No figure here is from an idle machine.** They come from a 32-core virtual machine that was running other builds,
with Temurin 25. Three copies of one binary differed by 8% in median wall time and by 4% in CPU time, so the CPU
column is the one to trust.

## Where the time goes

From the class initialization log of a 0.81 s run with the class cache: 0.21 s before `main`, 0.33 s while picocli
builds its model by reflection, and 0.27 s for Netty, gRPC and the call. The two bash launchers add 0.05 s, with the
check for changed sources. The guess had been that gRPC would dominate.

## Options

`queue dequeue --json`, medians of 11 interleaved runs at a load average of up to 60.

| Variant | Wall ms (range) | CPU ms | Kept |
|---|---|---|---|
| No cache | 1939 (1624-2564) | 4018 | |
| Dynamic class data sharing archive | 1177 (977-1711) | 2841 | |
| Ahead-of-time (AOT) cache | 1328 (943-1702) | 3212 | |
| AOT, first compiler tier only | 1152 (941-1415) | 2053 | |
| AOT without replay of method profiles | 1192 (895-1511) | 2695 | For `state`, `work`, `lease run` |
| AOT with both changes | 1004 (762-1194) | 1573 | For the other commands |

The AOT cache with its defaults was worse than the older archive, which was a surprise. It replays the training
run's method profiles, and the compiler threads then work on code that a short process never uses again. With the
first tier only and a load average of 11, the tuned cache took 679 ms (1288 ms of CPU) and the archive 780 ms
(1400 ms), both without the launchers.

Commands that transfer state keep the optimizing compiler for its SHA and AES intrinsics. That cost was not measured.

On top of the last row, each of these changed the CPU time by 3% or less: excluding picocli's `java.sql` and
`java.time` converters, transparent huge pages, a larger initial heap, Netty without flight recorder events, and
reflection without method handles.

Two changes to the code, in another series of 11:

| Variant | Wall ms (range) | CPU ms | Kept |
|---|---|---|---|
| Build only the named command, such as `queue` | 1090 (917-1224) | 1516 | Yes |
| Also build only the named operation, such as `dequeue` | 992 (832-1060) | 1390 | Yes |
| Instead, initialize Netty and protobuf on other threads | 1002 (852-1242) | 1621 | No: it needs idle cores, and concurrent class initialization can deadlock |
| Both | 878 (794-1223) | 1436 | No |

What remains is mostly the JVM's own start and picocli. A native image would remove both, but needs a second
toolchain and a build for each platform; it was not tried. A loop over messages should use `wayline work`, which
starts one JVM in all.

## A second round, with a goal of 200 ms

The goal was missed. The class loading log showed what the first round had overlooked: picocli is compiled for Java 5, and the cache leaves out such
classes, so they were parsed and verified at every start. Opening over a hundred jars took 50 ms or more. `MergedJar` now writes one jar, with picocli's classes
rebuilt for Java 8. `queue enqueue --json` against a server, without the launcher, medians of 9 interleaved runs at a load average of 12:

| Variant | Wall ms (range) | CPU ms | Kept |
|---|---|---|---|
| Before | 680 (593-797) | 1298 | |
| One jar of everything | 583 (532-731) | 1115 | Yes |
| One jar of the client's libraries | 568 (506-683) | 1037 | No: the list would need maintenance |
| That, without archive relocation | 566 (483-781) | 1064 | No |
| That, with an initial heap of 256 MB | 535 (494-699) | 1058 | 128 MB |
| That, without Netty's flight recorder events | 554 (491-693) | 1078 | Yes |
| That, interpreted only | 884 (662-1054) | 901 | No |

`LibraryWarmup` also brings back the initialization on other threads. The command waits for them, so it never initializes their classes concurrently.

With everything and the launcher, 11 interleaved runs at a load average of 51 took 560 ms (479-963) and 1323 ms of CPU, against 772 ms (702-882) and 1313 ms.

The launcher takes 30 ms and the JVM 80 to 140 ms before `main`. Of the main thread's remaining time, two thirds was picocli's reflection, a quarter the JDK's
generation of annotation proxies alone. 200 ms needs a native image or a resident process; neither was tried.

## Who records the cache

A cache fits one JVM build and one set of jars, so the archive cannot ship it. `-XX:+AutoCreateSharedArchive` needs
no launcher code, but it records whichever command runs first, often `--help`, and concurrent processes would write
one file. The launcher instead runs `StartupTraining` against a stub server and renames the result into place. That
takes 9 s once and 42 MB. Commands that start meanwhile, or that cannot write the directory, run without a cache.
