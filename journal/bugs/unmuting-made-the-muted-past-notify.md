# Unmuting made the muted past notify

**Found by** a model testing clients.

**How it showed.** What came while a room was muted was counted and listed once it was unmuted. Muting took earlier notifications off the list.

**The cause.** The past was judged by the present rules. Earlier rules were kept only for pushers.

**The fix.** They are kept for everybody. `/notifications` goes by the rules under which an event came, and it counts as unread if the present rules want it too.

**The tests.** `what_came_while_a_room_was_muted_does_not_notify_once_it_is_unmuted`. `what_a_banned_user_slipped_into_a_partial_state_is_withdrawn` relied on the bug, and now sets its rule before the event comes.

**The cost.** Up to 32 sets of rules for each user on disk. They are compiled only for rows that came under them. Events from before those are judged by the present rules.
