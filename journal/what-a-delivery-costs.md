# What a delivery costs, and why it had grown

## The problem

Against `736b8f4`, a delivery in `peak-300` cost a fifth to a third more CPU, and a server two fifths more memory. A first profile showed no single cause.
We then ran both builds side by side on one machine, so that they shared its moods, and compared their samples part by part.

## Memory: mostly the program itself

The lab measures resident memory, and that includes the pages of the binary. It had grown from 37 to 70 MB, and a server had mapped 53 MiB of it where it had mapped 32.
A fifth of the code was destructors, which are compiled again in each unit that needs them, and tokio's machinery was there once for each of 950 kinds of task.

| without link-time optimization | binary, MB | |
|---|---|---|
| as it was | 70 | |
| the linker folds equal functions | 68 | Not in. |
| work is boxed before it is spawned, and so are requests | 62 | In. |
| and the crates above the engine are optimized for size | 47 | Not in. It cost all that the savings below had gained, and more. |
| and one unit of code generation for each crate, in place of that | 49 | The longest step of a build takes twice as long, and the whole takes less CPU. |

The rest was two things.

- **Parsed events for push rules** filled 16 MiB, though users who follow a room share only its newest. That cache now has 4.
- **Idle connections** were 110 of the 187 MiB on a newcomer's heap in `lone-join`. An incoming one held 8 KiB each for its task, for reading and for writing. After two idle
  seconds it now keeps little but its TLS session. Outgoing ones still keep their buffers, which is about 40 MiB there.

## CPU: many small parts, each paid once a tick

With a hundred servers on a machine, each tick finds the processor's caches empty, so code costs in proportion to how much of it runs. These are samples
from twelve of 36 servers of each build, at 37.5 messages a second.

| | `736b8f4` | `3cd78a1` | |
|---|---|---|---|
| signatures and parsing | 2,653 | 2,600 | |
| the room's writer and its commits | 5,449 | 5,419 | |
| the search index | | 880 | It unpacked each event from the store twice. It now takes them from the cache. |
| bundled relations | | 674 | A mistake: they were meant for first and limited timelines, and were looked up for all. |
| push rules | | 658 | Left. |
| routing, budgets and handlers | 2,069 | 3,339 | Left. |
| all | 27,884 | 32,932 | Tracing spans, which are spread over all parts, are 565 of them. |

What is left does work that is wanted, and no part of it is over 2%. Nearly half of a delivery's cost is paid once for each [tick](gossip.md), so the shortest tick
is now 150 ms and not 100. **That is a trade and no saving:** in `peak-300` the median message takes 0.59 s to be visible everywhere, where it took 0.46. In a quiet one it still waits for nothing.

## What failed

- I took the indexing of an imported room for the cause. `wade import` does that before the server starts.
- The allocator is 8% of the samples, nearly all of them cache misses, so I tried the C library's, which reuses what was freed last. Side by side the two took 82.7 and 82.1 ms a second.
- Runs one after the other could not show a difference of a tenth: the same build took 850 and 1,101 µs a delivery on two machines, and one machine lost a third of its time to its host.

## Whether it still stands

Yes. In [three pairs of runs](#against-736b8f4) a delivery costs 5 to 13% less than at `736b8f4`. A server at the peak still holds 18 MiB more, about as much as the binary has grown, and
a newcomer's full state in `lone-join` was later in seven pairs of eight, by 15% at the median, on machines too unsteady to be sure of that. The one pair of profiles that we took of that newcomer was no help: in it the new build was the faster.

## Against `736b8f4`

Each pair ran on the same machines, one after the other, and each cell has the old figure and then the new. The new build has the changes of
[what a delivery costs](what-a-delivery-costs.md), up to `89916bd`, with `codegen-units = 1`. Every run kept every promise.

**Time to speak is back where it was, and a delivery is cheaper. Two figures are not back.** A newcomer into the full-size room had full state later in seven pairs of eight, by 15% at the median.
That is not traced, and one build's own runs differ by more. At the peak a server holds 18 MiB more, which is about as much as its binary has grown. And the median message is visible 0.13 s later, which is the price of the cheaper delivery.

| `peak-300` on one machine of 32 cores, with link-time optimization | slowest join, s | slowest full state, s | visible everywhere, median and p99, s | CPU a delivery, µs | the median founder's memory, MiB | the worst server's | processors waited for their host, s |
|---|---|---|---|---|---|---|---|
| 8801 | 1.34, 1.27 | 6.4, 6.4 | 0.46, 0.59 and 2.84, 1.63 | 791, 703 | 81, 98 | 124, 143 | 311, 27 |
| 8802 | 1.29, 1.24 | 6.4, 7.1 | 0.46, 0.59 and 1.60, 1.66 | 769, 733 | 80, 98 | 123, 154 | 199, 637 |
| 8803 | 1.18, 1.29 | 8.9, 6.5 | 0.47, 0.60 and 1.72, 1.69 | 876, 758 | 80, 98 | 127, 141 | 1,834, 489 |

At `e31a172`, where a quiet large room also [pushes directly](gossip.md), one run of seed 1 without link-time optimization kept every promise. The slowest join spoke after 1.25 s and
had full state after 6.1 s. Visible everywhere was 0.50 s and 1.93 s, a delivery took 931 µs, and the median founder 132 MiB and the worst server 164. The builds differ too much for a close comparison.

| `lone-join` | first to run | the join returned, s | time to speak, s | full state, s | the newcomer's CPU, s | its memory, MiB |
|---|---|---|---|---|---|---|
| 8811 | the old | 1.12, 0.95 | 1.55, 1.27 | 22.5, 23.8 | 39, 41 | 324, 322 |
| 8813 | the new | 1.12, 0.96 | 1.72, 1.65 | 23.5, 23.1 | 42, 40 | 328, 321 |
| 8815 | the old | 1.04, 1.01 | 1.63, 1.76 | 26.3, 29.1 | 46, 51 | 308, 331 |
| 8817 | the new | 1.13, 1.02 | 1.99, 1.62 | 23.9, 26.9 | 41, 47 | 320, 315 |
| 8819 | the old | 1.30, 1.03 | 1.89, 1.87 | 23.9, 30.0 | 41, 52 | 328, 321 |
| 8812, on a second machine | the new | 1.07, 0.95 | 1.57, 1.54 | 19.1, 22.5 | 32, 39 | 298, 299 |
| 8814, likewise | the old | 1.00, 1.01 | 1.42, 1.69 | 18.5, 31.3 | 32, 52 | 309, 344 |
| 8816, likewise | the new | 1.21, 1.09 | 1.82, 2.40 | 29.9, 38.0 | 49, 56 | 329, 342 |

The second machine slowed down as the runs went on, and was seen to lose 9% of its time to its host.
The first is not steady either: a few minutes later the new build took 19.3 s on seed 8817, just after `3cd78a1` had taken 21.3 s, and a draft without `codegen-units = 1` 25.2 s.
