# The oldest of many holes was never sought

**How it showed.** One server's events had been added to the graph across 40 missing parents. The first eight of those were not fetched until a restart.

**The cause.** Only 32 are sought for each server, and one that lost its place was forgotten.

**The fix.** It [waits](../../crates/wade-rooms/src/engine/base/pending/holes.rs) for a place that falls free. At every fourth review one also takes the place of a hole that has not been found.

**Test.** `every_hole_that_a_server_has_left_is_sought`, `holes_that_nobody_fills_take_turns`.

**The cost.** A room in which more than 32 of one server's holes are lost for good makes some eight requests a minute for them.
