# After an empty disk, each lagging peer had our join traced again

**Found by** a model running CI, where `fanout-gaps` broke `join` with 3.03 s. One of three further runs, on a busy machine, took 3.31 s.

**The cause.** Up to twenty peers name a head from before our join, and most lead to the same old event of ours. For each of them we asked the resident for
the same pages, to see that our join descends from that event. And all this began only after a pause and a second round of questions, on the guess that the
peers would have caught up by then. Often they had not.

**The fix.** One walk from our join serves all peers of an attempt, and the first attempt makes it.

| | restarts | rounds | time to catch up |
|---|---|---|---|
| one walk, still in the second round | 14 | 2 in twelve of them | 0.74 to 3.41 s, median 2.1 s |
| one walk, in the first round | 14 | always 1 | 0.41 to 2.20 s, median 1.2 s |

Those are seven runs of each with two restarts a run, all at once on an overloaded machine. The scenario allows about 2.4 s.

**Test.** The scenario `fanout-gaps`. The tests of `disks/order.rs` show that a lost event is still found.

**What is left.** A branch that really has our last event still takes longer than 3 s (K57).
