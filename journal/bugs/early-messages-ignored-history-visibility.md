# Messages that were shown early ignored history visibility

**How it showed.** Under `joined` or `invited`, a pause of two seconds let a new member's sync have messages from before their join, and a user who had
been away what was said meanwhile.

**The cause.** Who could read such a message went by the current state, since the state before it is unknown.

**The fix.** Unless the message is known to be under shared history, the room records a few of its latest ancestors that are in the graph, and the pending
events that remove one of our users. Only a user who has been joined ever since one of those ancestors, and whom none of those events removes, may read it. When
its state is known, that decides, and the sync is `limited` if anybody may have been left out.

A pending removal counts also while it is shelved in a long gap. Where history is shared it counts too, for that user alone, if the current state allows it and
it is deeper than their member event (`nor_to_a_user_whose_ban_is_shelved_in_a_long_gap`, `not_even_where_history_is_shared`).

A ban or a change of visibility that we do not hold at all still cannot count, nor can a join rule to which the reader's join will lose. Only showing nothing early
would cure that, and any late event would then stop the timeline. `nor_to_a_user_whose_ban_is_missing` shows it.

Four ancestors are recorded, by how few of our users have another membership there. That does not tell an earlier stay from the present one, so they may all be of no use to a user who has
come back (`nor_do_messages_from_her_earlier_stay`).

**The tests.** `a_message_is_shown_early_only_to_those_whose_join_it_is_known_to_follow`, `nor_to_a_user_who_was_away_when_it_was_sent` and `nor_to_a_user_whose_ban_is_waiting_too`.

**The cost.** In such rooms a recent member waits for a gap to close, and then has those messages by scrolling back and without a push. One record on disk for each early message there.
