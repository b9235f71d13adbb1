# Replaced state that was redacted in our absence was shown after a rejoin

**Found by** a tester.

**How it showed.** A user who had never been in the room opened an old topic and an old name by their IDs, and read both whole until the absence was fetched.

**The cause.** We held them from an earlier state, without rows. An excerpt files such an event under the present participation, which no absence covers. `prev_content` asked nothing at all.

**The fix.** Both go by when the event was stored.

**The tests.** `a_visitor_is_not_shown_an_old_topic_that_was_replaced_and_redacted_during_an_unfetched_absence`.

**The cost.** In a room that we have rejoined, an answer with `prev_content` reads each earlier participation's gap once.
