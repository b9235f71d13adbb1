# After an empty disk, each lagging peer had our join traced again

**Found by** a model running CI, where `fanout-gaps` broke `join` with 3.03 s. One of three further runs, on a busy machine, took 3.31 s.

**The cause.** Up to twenty peers name a head from before our join, and most lead to the same old event of ours. For each of them we asked the resident for
the same pages, to see that our join descends from that event.

**The fix.** One walk from our join serves all peers of an attempt.

**What failed.** The search begins only at the second attempt. To begin it at the first helped `fanout-gaps` and broke `chaos-short`, where our last event
lies further back and the peers have caught up by the second attempt.

| time to catch up, with one walk | `fanout-gaps` | `chaos-short` |
|---|---|---|
| at the second attempt | 0.74 to 3.41 s, median 2.1 s; five of seven runs broke | 1.97 to 2.57 s in three runs |
| at the first | 0.41 to 2.20 s, median 1.2 s; one of seven broke | 3.28 to 4.59 s in ten runs |

Up to fourteen of those runs shared the machine, which overloaded it. The scenarios allow about 2.4 s.

**Test.** The scenario `fanout-gaps`. The tests of `disks/order.rs` show that a lost event is still found.

**What is left.** The margin is thin (K57). The next thing to try is a search that begins at the first attempt, runs beside the second, and is dropped if
its peer has moved on by then.
