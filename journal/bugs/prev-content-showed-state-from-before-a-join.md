# `prev_content` showed state from before a user's join

**How it showed.** In a room with `joined` history, a newcomer asked for the topic with `format=event`, and was shown the topic before it. The specification gives `prev_content` only to a client that may see it.

**The cause.** That route is the only one that presents an event with what it replaced, although the user need not see it in the history. Lists of state have `prev_content` only on the user's own member event.

**The fix.** It has `prev_content`, `prev_sender` and `replaces_state` only if history visibility shows the user the event or the one that it replaced.

**Why either is enough.** Whoever sees an event may read the state there, as with `/context`. A topic that a newcomer was given as state is no secret when it changes, though its event is hidden from them.
To ask for the earlier event alone would also take `prev_content` from most member events in a timeline, and Element would show a new display name as a join. So timelines are unchanged.

**The test.** `the_state_that_a_change_has_replaced_shows_a_user_nothing_from_while_they_were_out`.

**The cost.** State that came with our join lacks these fields on that route until its history has been fetched, even if history is shared.
