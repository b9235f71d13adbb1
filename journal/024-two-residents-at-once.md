# A join does not wait for a resident that has fallen silent

`make_join` has always gone to the next server after 700 ms. But once one had made an offer we waited for its
answer to `send_join` for up to five minutes, which a resident that will not omit members can need. In the
scenario `cut-resident` a resident is cut off between the two requests, and on seed 1 a join took 6.8 s
although the other resident was there all along.

- **Give up sooner.** That fails every join through a slow resident.
- **Send the same event to the next resident.** There is then only one join. But a resident that is cut off
  may be the only one with that event's parents, and in a restricted room only it can countersign.
- **Make a second join with the next resident,** and take whichever answer begins first. Both events may end up
  in the room, where they say the same thing.

I built the third. The second join is begun after 1 s without a first byte, not without a whole answer, or two
downloads would share the joiner's link in every large room. The slowest join of that run then took 2.5 s,
and seeds 1 to 3 kept every promise.

Not measured: what this costs in a storm, where residents are slow to begin and each late answer now brings a
second request. A resident that falls silent in the middle of its answer still costs 30 s.

`fanout-gaps` on seed 13 found a neighbour of this. A user whose server had lost its disk sent a message while
the join that was to bring it back was under way, and got a 403, on which a client drops the message. Such a
message now waits for the join.
