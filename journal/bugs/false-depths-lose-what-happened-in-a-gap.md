# False depths lose what happened in a gap

**How it showed.** In a room whose depths had reached their limit, an honest state across a gap lost two bans, a topic and a join.

**The cause.** Its additions were replayed by depth. With equal depths, the room was closed before people had joined it.

**The fix.** What fails in the order of depth is tried in the order of time.

**The test.** `an_honest_state_brings_all_that_happened_in_a_gap`.

**The cost.** A second replay where the first has refused something.
