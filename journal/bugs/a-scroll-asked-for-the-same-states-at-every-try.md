# A scroll asked for the same states at every try

**How it showed.** In the lab's `wild` on seed 9914, newcomers that held over 800 messages gave none in `/messages`. A branch from before their joins had come last, and a page
[waits for such an event's place](a-first-scroll-showed-an-old-event-before-it-was-placed.md). Backfill was on its way there, but many of its tries asked for 40 states and added one event.

**The cause.** A try kept the states that it was told only until it ended. They are needed where a page's stored ancestors break off, and those are mostly the same places for the next page.
A try in which one request failed lost the answers to all the others too, so a peer that fails now and then might never get a page through.

**The fix.** Each peer's answers are kept for ten minutes, 4,096 of them in all (`membership/told_states.rs`). They are looked up just where the request would be made, so no rule on what is shown has changed.
Failures and refusals are not kept, and a state that the room is to record is always asked for anew.

No record names these states, so expiry may remove their nodes. They are therefore dropped whenever the room drops its own resolved states (`StateEpoch`). One from partial state is not used under full state.

As first written, it also kept a state that went without an event for want of its key, or because we rejected it. By the code, that state could then decide who may read further pages, for good, after the key had come or the verdict had changed.
So the epoch also ends whenever the room goes on without a keyless event, changes a verdict, or has a supplied state corrected (`tests/state_epoch.rs`).

**The tests.** `a_state_that_says_who_may_read_is_not_asked_for_again_at_each_page` and `the_branches_that_a_failed_try_has_checked_are_not_checked_again`.
On that seed the three newcomers' backfill had asked for 4,539 and 2,109 states in two runs. In one run with the fix it asked for 766.

**The cost.** About a megabyte. For ten minutes a page may be judged by an answer that the peer would no longer give, even if the peer has since left the room.
While a key is lacking or events keep being rejected, little is kept, and states are asked for as often as before. The run above came before that rule.

## What is left

- Pages are still empty until backfill has reached the late event's place (`a_first_page_has_the_newest_messages_though_an_old_one_came_later`). They have an `end`, and a client that asks on gets everything.
  The lab's audit stops at the first empty page, so the run with the fix still broke `saved`, for one newcomer of three. To show the newer messages first, a page would have to pass an event and give it later, which its token cannot say.
- `raid`, whose scroll also asked for the same states many times, has not been run again.
