# The answer to a knock or a rejection replaced an invite

**How it showed.** A resident took a knock or a rejection, sent an invite, and only then answered. The room had the invite, and the user was shown their knock or
their leave. A refusal that overtook the answer to a knock was dropped, and the knock stayed for good. A knock that a crash or a lost answer cut short stood in the
room, and its user could neither see it nor take it back.

**The cause.** The event was recorded when its answer came, over whatever was there by then. Until then nothing knew of it.

**The fix.** The event is on disk before it is sent, and its answer replaces nothing that has come since.

- A leave is recorded when it is signed, since the user gets their way whatever the answer. The stand-in for one that no resident offers a template for replaces only
  the invite or knock that the user meant.
- A knock may be refused, so it is only noted, and shown once it is answered. It then replaces what the user had when they knocked, what it cites, or an earlier knock.
  A noted knock can be ended by a peer, or taken back, like any other. The leave is then sent whichever knock the room has.
- A knock without an answer is sent again for a week, also after a restart. It is the same event: a new one could follow a refusal that has yet to reach us.

**The tests.** `an_invite_that_overtakes_the_answer_to_a_knock_is_shown`, `a_refusal_that_overtakes_the_answer_to_a_knock_ends_it`,
`an_invite_that_overtakes_the_answer_to_a_rejection_is_shown`, `an_invite_that_comes_while_a_rejection_fails_is_shown`,
`a_knock_that_a_crash_cuts_short_is_shown_and_can_be_taken_back`, `a_knock_whose_answer_is_lost_is_shown_and_can_be_taken_back`,
`an_unanswered_knock_can_be_taken_back_while_the_resident_is_away`.

**The cost.** A new table and a new column, and two more commits for each knock and rejection. A knock that was reported as failed can appear later, as a join can. If the first resident
fails a rejection and a second takes it, the user is shown the leave that was signed first.
