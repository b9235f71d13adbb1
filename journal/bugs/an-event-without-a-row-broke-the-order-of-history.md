# An event without a row broke the order of history

**How it showed.** In the simulator. A message was shown early. Its parent stayed pending for good, and that one's parent came late and stood after the message, on every scroll.

**The cause.** Rows were moved from child to parent, and that stopped at an event with no row.

**The fix.** The search passes pending events, in both directions: from a late event to a descendant that is awaited, and from an awaited one to the ancestors that have rows.

**The test.** `a_late_message_comes_before_a_descendant_beyond_an_event_that_is_never_shown`.

**The cost.** An event that waits, or that has pending children, costs a search of up to 32 pending events in memory. Across more than that which never get rows, the order can still be wrong.
