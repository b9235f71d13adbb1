# Messages that were shown early ignored history visibility

**How it showed.** Under `joined` or `invited`, a pause of two seconds let a new member's sync have messages from before their join, and a user who had
been away what was said meanwhile.

**The cause.** Who could read such a message went by the current state, since the state before it is unknown.

**The fix.** Unless the message is known to be under shared history, the room records a few of its latest ancestors that are in the graph, and the pending
events that remove one of our users. Only a user who has been joined ever since one of those ancestors, and whom none of those events removes, may read it. When
its state is known, that decides, and the sync is `limited` if anybody may have been left out.

A pending removal counts also while it is shelved in a long gap. Where history is shared it counts too, for that user alone, if the current state allows it and
it is deeper than their member event (`a_message_without_a_state_is_kept_from_a_user_whose_ban_is_shelved_in_a_long_gap`, `a_message_without_a_state_is_kept_from_a_user_whose_ban_waits_in_an_open_room`).

A ban or a change of visibility that we do not hold at all still cannot count, nor can a join rule to which the reader's join will lose. Only showing nothing early
would cure that, and any late event would then stop the timeline. `outside_an_open_room_a_message_waits_for_its_state_even_if_we_have_one_user` shows it.

Four ancestors are recorded, by how few of our users have another membership there. That does not tell an earlier stay from the present one, so they may all be of no use to a user who has
come back (`messages_from_an_earlier_stay_do_not_hide_one_that_follows_a_return_across_a_gap`).

**The tests.** `a_message_whose_state_nobody_can_tell_is_shown_only_to_those_whose_join_it_is_known_to_follow`, `a_message_without_a_state_is_kept_from_a_user_who_was_away_when_it_was_sent` and `a_message_without_a_state_is_kept_from_a_user_whose_ban_is_waiting_too`.

**The cost.** In such rooms a recent member waits for a gap to close, and then has those messages by scrolling back and without a push. One record on disk for each early message there.
