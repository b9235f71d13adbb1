# Relayed events are taken in ten times a second

Most of what an event costs is the commit, the frames to six neighbours and the syncs that follow it, and
those are paid once for all that comes together. So after a commit the relay waits for a tick. In a quiet room the
first event waits for nothing.

Fifty servers at 37.5 messages a second, one run each, at a load average of about 150:

| tick | CPU a delivery | everywhere, median | p99 | send, p99 |
|---|---|---|---|---|
| 20 ms | 2,135 µs | 283 ms | 1,160 ms | 118 ms |
| 50 ms | 1,613 µs | 281 ms | 654 ms | 48 ms |
| **100 ms** | 1,069 µs | 336 ms | 543 ms | 21 ms |

I began with 50 ms, expecting each hop to cost half a tick. It costs less, since an event takes whichever
path happens to be about to tick. The two shorter ticks used up the run's share of the machine, which is most of their tails.
In the model of [140](140-flooding-a-random-graph.md), 100 ms instead of 50 costs 2,400 servers 150 ms.

Passing an event on before it is judged would take the tick off the path. But then any server with a key and one
neighbour could have the whole room check and carry events that nobody accepts.
