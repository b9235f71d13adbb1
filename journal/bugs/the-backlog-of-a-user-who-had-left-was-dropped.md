# The backlog of a user who had left was dropped, and a kicked user wrote history

**How it showed.** Old messages that were acknowledged under partial state were never shown, if their sender had left and nothing cited them. A true message of a banned user was hidden though a member had answered it.
Yet a user who was kicked, or banned after our join, could add messages to the history, and any former member could add changes of name.

**The cause.** One rule sifted a backlog by the current state, and another hid messages by the state at our join. Neither asked who had built on the event.

**The fix.** [One rule](../which-old-events-are-history.md) takes the place of both. It covers every kind of event, and any number of them.

**Tests.** `the_backlog_of_a_user_who_has_left_is_shown`, `a_true_message_beside_the_ban_and_our_join_is_shown`, those in `tests/vouching.rs`, and the stories
`a_banned_user_adds_no_name_to_history` and `a_user_who_is_banned_after_our_join_adds_nothing_to_history`.

**The cost.** New fields of the room, which are empty in older databases. A kicked user's true message is now hidden like a banned user's, if nobody has built on it.
One that was shown under partial state is withdrawn until backfill proves it an ancestor of our join. A user who has left, or has been muted, can add to a backlog while our state is partial.
Beyond 1,000 events from each of 256 senders, one that is held back returns only by being anchored, and not by its sender's return.

**A hole in the fix.** A puppet whose way in was too long to follow was taken for an honest stranger, and so was one whose restricted join the banned user had authorized.
`a_banned_user_adds_nothing_at_the_end_of_many_guests_or_names` and `a_banned_user_adds_no_guest_whose_restricted_join_she_has_authorized` hold both.
