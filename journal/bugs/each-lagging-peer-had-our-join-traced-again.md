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

**A second cause.** A trace of the requests showed that each search went back to our last event, some 250 events, though its branch forked from our join's
ancestors within a page or two. Only then did the walk from our join begin. Now that walk keeps pace with the search, which ends where they meet.

| time to catch up in `fanout-gaps`, three or four runs at once on a busy machine | median | longest | runs that broke |
|---|---|---|---|
| before | 1.0 s | 2.5 s | 1 of 6 |
| with pages of 100 events in the search (undone: plain servers give 20) | 1.4 s | 4.7 s | 7 of 18 |
| the search ends where it meets our join's ancestors | 1.2 s | 2.0 s | 0 of 12 |

The load differed between the rows, and a run without an old branch takes under a second in each.

**Test.** The scenario `fanout-gaps`. The tests of `disks/order.rs` show that a lost event is still found.

**What is left.** A branch that truly forked long ago is still searched while the user waits.
