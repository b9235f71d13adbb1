# An event without a row broke the order of history

**How it showed.** In the simulator. A message was shown early. Its parent stayed pending for good, and that one's parent came late and stood after the message, on every scroll.

**The cause.** Rows were moved from child to parent, and that stopped at an event with no row.

**The fix.** A pending event remembers the first place that any of its descendants has, and hands it on to its parents. At first we searched through the pending events instead, which had to stop at 32.

**The test.** `a_late_message_comes_before_a_descendant_beyond_an_event_that_is_never_shown`.

**The cost.** One place in memory for each pending event, and a look-up for each of its parents. A turn does 2,048 of those, so across a longer chain a row takes several turns to move.
