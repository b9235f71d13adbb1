# A scroll after a filtered sync repeated messages

**How it showed.** A bot hides its own events, and kicks a user who has just joined. The join cannot be in its timeline, or it would stay in the bot's state. So `prev_batch` lay after the join, and a scroll repeated what came before.

**The conflict.** The timeline can have the earlier messages, or the scroll can have the join, but not both without a repeat or a wrong order. A bot that never scrolls needs the messages.

**The fix.** The join is left out, as a loser of a resolution is. If nothing precedes it in the timeline, a scroll still finds it.

**The test.** `a_scroll_after_a_filtered_sync_repeats_nothing_that_came_before_a_replaced_state_event`.
