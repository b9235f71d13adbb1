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

Yes. In [three pairs of runs](../docs/performance.md#against-736b8f4) a delivery costs 5 to 13% less than at `736b8f4`. A server at the peak still holds 18 MiB more, about as much as the binary has grown, and
a newcomer's full state in `lone-join` was later in seven pairs of eight, by 15% at the median, on machines too unsteady to be sure of that. The one pair of profiles that we took of that newcomer was no help: in it the new build was the faster.
