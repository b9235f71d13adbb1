# A filtered bot missed the messages before a kick

**Found by** a model testing the fixes of clients.

**How it showed.** A bot hid its own events and kicked a newcomer. Its next timeline lacked a command from before that join.

**The cause.** [An earlier fix](a-hidden-change-of-state-left-a-hole-in-a-timeline.md) began the timeline after the join, which it cannot show without its successor.

**The fix.** If the filter hides the successor, the timeline keeps the earlier events, and only `prev_batch` is put after the join.

**The tests.** The story `a_filtered_bot_gets_the_messages_before_a_change_that_it_undid`.

**The cost.** Scrolling back from there repeats those earlier events. The other choices were a wrong state, a hole, or an event that the filter forbids.
