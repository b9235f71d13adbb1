# A false state across a gap opened messages to later members

**How it showed.** In the audit's `liars` story, a member sent a message with an invented parent, and honest members answered it. History was for `joined` or `invited` members, and users who came afterwards could read those answers.

**The cause.** The state before such a message is a peer's word, or our present state where that word is not believed. Either may have a later join, invite or history visibility, and every descendant inherits it.
Entries that seem newer than the message were left out, but its depth and date are the liar's own.

**The fix.** The honest descendants bear true dates. So where a user reads a message by an entry that is dated after it, and some open gap's state has that entry, stored events must lead from the message back to it.
Entries from before our join are exempt, since all that we know rests on those. When a gap is filled in a room whose history has not always been shared, clients get a gap notice. The rule is in
`view/hearsay.rs`, which [a later rule](../who-reads.md) replaced. It is about our own users. A server is still served by the state as told, since the liar could as well pass the messages on to it.

**The tests.** `a_message_without_a_state_is_kept_from_a_user_whom_a_mere_member_puts_into_the_state_before_it`, `a_later_join_invite_or_setting_in_a_false_state_opens_no_honest_message` and `our_own_first_join_in_a_false_state_opens_no_honest_message`.
For what must stay open, `a_later_change_of_name_in_a_false_state_closes_nothing` and `a_slow_clock_hides_nothing_that_is_known_to_follow_a_join`.

**The cost.** A message whose slow clock dates it before a reader's join is kept from them while a true gap lies between the two (`a_slow_clock_hides_nothing_that_follows_a_join_by_a_witnesses_word`).
So it is while any gap since that join is open, if the way back takes over 512 events. Reading such a message costs that walk.

**What is left, and why no rule mends it.** Take a reader's leave, an event with a missing parent, and an honest answer to that which is dated before the leave. In one room the parent is invented, and the answer came first.
In the other the parent follows the leave, and the answer's clock is slow. We hold the same events in both, and are told the same state. The reader may see the answer in the first room and not in the second, and we
choose to hide it (`a_later_leave_in_a_false_state_closes_no_honest_message`). Likewise an answer that a fast clock dates after a join looks just like one that follows that join across a true gap.
To hide those too would leave a user who joined before an outage with nothing to read until the whole backlog had come (`a_later_join_in_a_false_state_opens_no_message_from_a_fast_clock`).
