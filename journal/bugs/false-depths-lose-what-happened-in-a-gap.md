# False depths lose what happened in a gap

**How it showed.** In a room whose depths had reached their limit, an honest state across a gap lost two bans, a topic and a join.

**The cause.** Its additions were replayed by depth. With equal depths, the room was closed before people had joined it.

**The fix.** What fails in the order of depth is tried in the order of time.

**The test.** "an honest state brings all that happened in a gap".

**The cost.** A second replay where the first has refused something.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `an_event_that_a_told_state_names_is_placed_by_its_own_parents`.
