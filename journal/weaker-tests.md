# Tests that had come to demand less

A reading of the changes from `9ad26035` to `74815e76` found tests that asserted a bug's outcome, or no longer asked for the true state. [The simulator's checks](stricter-seeds.md) have a page of their own.

## What is restored

| the test had come to | it now |
|---|---|
| assert that a server whose removal the resident hid gets our users' events, since the liar gets them anyway | has a resident that merely lacks the removal, and demands no leak. All three are expected to fail, in `stale_residents.rs`. So is a fourth, which is the story of seed 296: the ancestors of our events. |
| assert the lost join's missing messages, the blanking delegate, the stripped redaction that is not applied, a bridge's overtaken event, or the postdated ancestor | has its old assertion again, and is expected to fail. No fix was tried. Each has moved from the limits to the known issues. |
| look only at the last event with a way back, or expect a valid join behind a gap to be left out (ruling 31) | also demands the true state or a flag that lasts. |
| be deleted with the states that peers told across a gap | is back in `lost_gaps.rs` and `stale_states.rs`, and demands the true state or a flag. |

That at once showed [a join that flagged nothing](bugs/a-cited-join-behind-a-gap-flagged-nothing.md). After a restart, the changes that only a witness's state had named are forgotten until it is asked again, so those tests have it tell again. We did not measure for how long the flag can be down meanwhile.

A test of an old branch beside an invented parent took either of two states. A server that was there must now have the true one. One that joined later has the other, unflagged, which is an expected failure.

The two stories of a true fork behind a gap are expected to fail. That fork has only messages, so no change waits, and yet it would undo a ban in resolution.
To flag for it would let any member flag a room for good by one invented parent, with no power at all. Whoever holds the parent serves it, and the fork then counts.

## The 77 names that were gone

A successor is the test of the same commit whose text is most like the old one's, which a script found, unless it is named above. Whether each is as strict was not read again.

| was | is |
|---|---|
| messages pass missing ones which come later unless their own sender has passed them | `messages_pass_missing_ones_which_then_go_only_into_history` |
| a closed rooms new topic is not given to a server on the residents word alone | `a_closed_rooms_new_topic_is_not_given_to_a_server_on_the_residents_word_alone` |
| a server whose ban the resident hid is not sent our own users messages in an open room | `a_server_whose_ban_the_resident_lacks_is_not_given_our_users_messages_in_an_open_room` |
| a server whose leave the resident hid is not given our own users messages | `a_server_whose_leave_the_resident_lacks_is_not_given_our_users_messages` |
| a user whose ban the resident hid is not let in though no witness answers | `a_user_whose_ban_the_resident_hid_is_let_in_if_nobody_else_answers` |
| an invented users receipt is not shown under partial state | `an_omitted_users_receipt_comes_with_the_full_state_and_an_invented_users_never` |
| only a few of a crowd of callers run in place and our own call still does | `only_a_few_of_a_crowd_run_in_place_and_our_own_calls_never_wait_behind_callers` |
| a witness takes back a setting that it wrongly added to a state despite a crash | `a_setting_that_a_witness_wrongly_tells_only_flags_the_state_until_it_agrees_despite_a_crash` |
| a calls encrypted signalling marks no mention as read | `a_calls_encrypted_signalling_marks_the_room_as_read_as_a_message_does` |
| a redaction that gave a reason is applied though it comes stripped | `a_redaction_that_gave_a_reason_is_applied_though_it_comes_stripped` |
| an edu that is put aside is not overtaken by its senders next | `an_edu_that_is_put_aside_is_overtaken_by_its_senders_next` |
| no key is given twice though no process and no folder knows of the loss | `a_key_is_given_twice_if_no_process_and_no_folder_knows_of_the_loss` |
| a gap stays open though the backlog of mere members stalls for a minute | `a_page_that_passes_a_stalled_backlog_of_mere_members_is_flagged_until_that_has_come` |
| two servers that put each other out in a partition end with one state | `two_servers_that_put_each_other_out_in_a_partition_end_with_one_state_or_flag_theirs` |
| a ban that a stale state has undone comes back on the word of any member that has it | `no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes` |
| a harmless stale state is taken as told though the sender of its topic has left | `an_event_that_only_claims_to_be_older_than_our_join_has_the_state_of_its_parents` |
| a member that omits a ban opens no shared history to the banned server | `neither_a_member_nor_a_witness_opens_shared_history_to_a_banned_server_by_omitting_the_ban` |
| a true fork behind a gap undoes the ban as it does everywhere | `a_true_fork_behind_a_gap_undoes_the_ban_as_it_does_everywhere_or_flags_the_state` |
| a true fork behind a gap undoes the ban though nobody builds on it | `a_true_fork_behind_a_gap_undoes_the_ban_or_flags_the_state_though_nobody_builds_on_it` |
| a witnesses word replaces a stale state and brings back the ban that it undid | `no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes` |
| an honest state brings all that happened in a gap | `all_that_happened_in_a_gap_counts_or_flags_the_state_whatever_its_depths` |
| the state is asked for before each child of a parent whose key nobody has | `each_child_of_a_parent_whose_key_nobody_has_goes_on_from_that_ones_parents` |
| those who joined during a gap that is never filled stay in | `those_who_joined_during_a_gap_that_is_never_filled_are_in_or_the_state_is_flagged` |
| a parent on an old branch brings nothing into a supplied state that our own forbids | `a_parent_on_an_old_branch_does_no_more_beside_an_invented_one_than_it_would_alone` |
| a witness does not pass a members word off as its own and the room goes on | `a_server_does_not_vouch_for_the_state_before_an_event_that_lacks_a_parent_and_the_room_goes_on` |
| a witness that withholds the parent of its own event can only guess the state there | `no_word_gives_a_state_to_an_event_whose_only_parent_is_invented` |
| behind a lost parent a members own word counts only for what our state allows | `no_word_gives_a_state_to_an_event_whose_only_parent_is_invented` |
| servers that are told different states behind an invented parent end with the founders | `servers_that_are_told_different_states_behind_an_invented_parent_have_the_same_all_along` |
| the child of a boundary event whose state nobody tells is a tip and both go whole once an older state is told | `the_child_of_a_boundary_event_whose_state_nobody_tells_is_a_head_and_both_go_whole_once_an_older_state_is_told` |
| what one server takes from a teller another takes from it in a cross check | `what_one_server_takes_from_a_teller_another_takes_from_it_with_its_heads` |
| a postdated ancestor of our join is no news though its parent never comes | `a_postdated_ancestor_of_our_join_is_no_news_though_its_parent_never_comes` |
| an outage that ends just as a later event is tried ends in order | `an_outage_that_ends_just_as_a_later_event_is_tried_ends_in_order` |
| a banned server is owed the heads once all leave it out and gets nothing later | `a_banned_server_is_owed_the_heads_at_its_ban_and_gets_nothing_later_not_even_redacted` |
| a banned server that joins on old parents is given later state only redacted | `a_banned_server_that_joins_on_old_parents_is_given_no_later_state` |
| a change in a gap is given in full only if it is from before the closing | `a_change_in_a_gap_is_given_in_full_if_it_is_from_before_the_closing_and_otherwise_not_at_all` |
| a join through a resident that has not heard of a kick earns our heads again | `a_join_through_a_resident_that_has_not_heard_of_a_kick_earns_that_kick_again` |
| a server that goes on beside its users recent knock is shown the heads again | `a_server_that_goes_on_beside_its_users_recent_knock_is_shown_its_kick_again` |
| a server that left is owed the heads if its return has lost to a change of the join rule | `a_server_that_left_is_owed_the_change_of_the_join_rule_to_which_its_return_has_lost` |
| a server whose join lost to a long and shallower branch is owed the merge | `a_server_whose_join_lost_to_a_long_and_shallower_branch_is_owed_the_closing_and_nothing_later` |
| an outsider that joins on old parents is given later state only redacted | `an_outsider_that_joins_on_old_parents_is_given_no_later_state` |

These 37 have none. They tested how a peer's word on a state was guarded, arbitrated or taken back. Since `6bd75240` and `c99c283b` no such word enters a state after our join, which `hears_and_gives_up` asserts in every test that tells one.

- a server takes back all its additions however many
- an addition is undone by the server that made it and by no other
- an addition stays while a second server tells it there or at a descendant
- a ban beside the gap does not give way to what crossed it
- a ban comes back that a stale state from before its targets join has undone
- a ban that a member has had outlived stands when the gap proves to lack it
- a ban that came after a stale state comes back on a members word even if its target has rejoined
- a change is no loser to the demotion that follows it though a member adds an older entry
- a demoted moderators ban behind a missing parent counts on the word of the founders server
- a demoted moderators ban behind a missing parent does not count on a lesser members word
- a head that proves to be beside the gap counts again
- a known parent on a branch that has lost takes nothing out of a guarded state
- a member does not regain power by adding to a supplied state what had defeated it
- a member keeps no loser by telling it with its winner before that has reached us
- a member keeps no loser by telling many more states before its winner reaches us
- a plain arbiter that was lied to brings in no demoted moderators ban
- a plain arbiters state is taken if any members would have been
- a server that joined after a gap ends with the arbiters state
- a server that joins again gives up its own state behind a lost parent
- a stale state counts only once a server has it that is neither its source nor the author
- a state that is told after a guess gives way to the derived one unless it has a lost event
- a true fork with a stale state counts once its parent comes or a witness tells that state
- a witnesses word takes out what a members word has brought in
- a word that adds nothing has the outcome of a true fork once a further server shares it
- an arbiter cannot replace the state at our join
- an arbiter cannot take out what a known parent has
- an arbiter that has an equal brings in no demoted moderators ban
- an honest member adds a demotion that lets a join count again
- before version 12 a member does not bring back a kick that has lost
- once its gap is filled no member brings that ban back
- servers agree though a stale state has brought back the loser of a race
- servers that are told different states agree once they have heard the founders server
- servers that take a stale state at different moments agree once they have heard each other
- the arbiters are the servers of the most powerful members that come before ours
- the most powerful member is no arbiter without the right to change the levels
- two members that were told different states behind a lost parent agree without an arbiter
- what a witness has opened by omitting a ban closes when the gap is filled
