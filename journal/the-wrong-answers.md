# The known wrong answers, and what became of each

At 0def56d0 a review sorted every known issue, and found 101 that lost data or gave a wrong answer and that a server could avoid.
Mending them case by case had not lowered the rate at which new ones were found. So this time the rules were changed, one for each family.

| family | rule |
|---|---|
| A, who reads | [Who reads follows from a state](who-reads.md) |
| B, states across gaps | [Witnesses come first](told-states.md) |
| C, rejoins | [A resident is brought up to date](rejoining.md) |
| D, ancestry and heads | [Ancestry is walked](walking-ancestry.md) |
| E, the order of pages | [No page before its order is known](the-order-of-history.md) |
| F, redacted levels | [Stripped levels](stripped-levels.md) |
| G, lost disks | [After an old or empty disk](lost-disks.md) |
| H, what comes back | [What was hidden stays so](what-was-hidden-stays-so.md) |
| X | each its own |

Of the 101, 84 are fixed, 2 have become limits, 8 are partly open, and 7 are open or could not be reproduced.
A row became a limit only after a reader who had not written the code confirmed two histories that look the same. That was refused for W7, W76, W77, W105 and W107,
where more work or more patience would tell the histories apart. P1 to P12 are the [design's grounds](../docs/design.md#the-limits).
Many of those have since [become bugs again](bugs/checks-excused-fixable-bugs.md).

| row | family | what happened | outcome | test |
|---|---|---|---|---|
| W2 | X | Before version 12, a forged create event keeps us out of the true room even after the creator's server is back. | Fixed | `a_false_create_event_of_another_room_version_is_overturned_once_the_creator_is_back` |
| W6 | A | A message is shown before its state is known, to a user whom that state shuts out. | Fixed, but for the price of ruling 16 in an open room and for a lone newcomer | `outside_an_open_room_a_message_waits_for_its_state_even_if_we_have_one_user` |
| W7 | A | In a long history a newcomer reads what was said under a stricter setting that lost. | Fixed | `after_a_reinstallation_partial_state_opens_no_secret_that_a_former_user_heard` |
| W8 | B | In a large room a lie about the members beside our join goes unchecked. | Fixed | `a_members_word_beside_our_join_decides_no_reading_and_is_replaced_by_a_witnesses` |
| W9 | H | A demotion that crosses a redaction, or cites old parents, brings the redacted content back. | Fixed | `a_redaction_stands_if_its_sender_is_demoted_afterwards_on_old_parents` |
| W13 | H | What a banned user pushes on old parents under partial state stays in the timeline under full state. | Fixed | `a_banned_users_message_under_partial_state_is_withdrawn_though_their_server_is_listed` |
| W15 | X | For 256 events after a closing or its ban, an outside server learns the later members by a join on old parents. | Fixed | `an_outsider_does_not_learn_who_has_been_invited_since_the_closing` |
| W18 | A | That server can also fetch other servers' messages from us before a witness is heard. | Fixed | `a_server_whose_leave_the_resident_hid_is_given_no_other_servers_message_until_a_witness_is_heard` |
| W21 | A | A message sent under a setting that lost is given to a later server while we know no state there. | Fixed | `a_room_that_is_left_with_an_older_setting_gives_no_old_message_without_its_state` |
| W22 | A | A kick on a branch shallower than our join does not close shared history to its target. | Fixed | `a_kick_from_beside_our_join_closes_what_follows_it_while_we_are_in_the_room` |
| W23 | A | A server that was put out twice reads the backfilled messages between the two removals. | Fixed | `a_second_ban_that_does_not_cite_the_first_opens_no_history_from_after_that` |
| W24 | A | Forged levels have partial state reject a true ban, and the banned server is then given messages. | Fixed | `a_ban_that_partial_state_rejects_closes_the_messages_that_it_accepts` |
| W25 | A | A message whose state we lack is given to a server that a missing ban or setting shuts out. | Fixed; P8 where nobody can tell the state | `a_message_behind_a_stricter_setting_that_we_lack_is_not_given_to_a_later_server` |
| W26 | A | A sharing setting on a short branch opens a deeper message whose state we lack. | Fixed | `a_message_without_a_state_is_not_opened_by_a_later_setting_on_a_short_branch` |
| W27 | A | The same at once, for our own message that comes back after an empty disk. | Fixed | `after_an_empty_disk_our_own_message_that_comes_back_waits_for_its_state` |
| W28 | A | The same by a setting from across a partition, for a message from before our join (752582). | Fixed | `a_message_without_a_state_is_not_opened_by_a_later_setting_on_a_short_branch` |
| W29 | A | A postdated leave lets a server read shared messages from after a merge that undid its stay. | Fixed | `a_postdated_leave_does_not_let_a_stay_that_a_merge_undid_open_a_later_message` |
| W30 | A | A further user's join leads our messages past an ACL that waits for its parents. | Fixed | `a_further_join_does_not_lead_our_messages_past_an_acl_that_waits` |
| W31 | B | A member's false state at an invented parent closes honest messages to users who left later. | Fixed if a witness tells; else P8 | `a_later_leave_in_a_false_state_closes_no_honest_message` |
| W32 | B | The same opens a postdated message to a later user. | Fixed | `a_later_join_in_a_false_state_opens_no_message_from_a_fast_clock` |
| W33 | B | Our own state stands in across a gap, so a user whose join is about to lose reads the other side. | Fixed | `a_join_that_is_about_to_lose_opens_no_message_from_the_other_side_of_a_partition` |
| W35 | X | A state across a gap with over 16,000 keyless events is not used at all. | Fixed for a witness's list | `a_state_with_very_many_keyless_events_is_used` |
| W36 | G | After an old disk that we were not told of, peers keep a device that no longer exists. | Fixed | `peers_learn_that_a_device_was_lost_with_a_disk` |
| W42 | B | A member's lie about the state before an old event has us reject that event. | Fixed | `a_witness_takes_out_a_later_leave_that_is_beside_our_join_too` |
| W43 | C | After a return through a liar, a message of the earlier stay stays withdrawn (749901). | Fixed | `an_estimate_for_a_messages_old_row_does_not_overrule_the_state_of_its_new_one` |
| W45 | X | A redacted copy stays blank if only a server that is out of the room has the content. | Fixed | `content_is_sought_from_a_server_that_has_since_been_put_out` |
| W49 | B | A true old auth event is taken for a forgery if no peer tells a state within 64 ancestors. | Fixed | `news_that_cites_true_levels_is_shown_however_far_back_the_lost_ancestor_is` |
| W50 | C | A witness's correction does not reach an earlier stay that is sealed. | Fixed | `a_correction_reaches_an_earlier_participation_that_is_still_sealed` |
| W51 | C | The resident of a made-up rejoin plants a ban in the earlier stay, which counts after a true join. | Fixed | `a_made_up_state_withdraws_no_message_once_a_true_join_has_lifted_the_seal` |
| W52 | C | A join that lost to a closing comes back when another user joins through a resident that lacks the closing. | Fixed | `a_join_that_has_lost_to_a_closing_does_not_come_back_with_a_resident_that_lacks_the_closing` |
| W53 | C | A user who returns through a resident that lacks their leave shows as joined, is not, and cannot leave. | Fixed | `a_user_whose_return_will_lose_to_their_leave_can_leave` |
| W54 | C | Full state undoes a leave that such a user sent under partial state. | Fixed | `a_user_who_leaves_under_partial_state_after_a_return_beside_their_leave_stays_out` |
| W55 | D | A kick that lost while we were out is a head after our return, and can count here alone. | Fixed | `a_kick_that_lost_while_we_were_away_does_not_count_after_a_promotion` |
| W56 | B | A member's false state has us refuse a further user's shallow join that the room takes. | Fixed | `a_member_cannot_keep_a_shallow_join_out_by_leaving_out_its_unban_too` |
| W57 | B | Under a long partial state, an assumed state across a gap drops our own user. | Fixed | `a_gap_does_not_put_our_user_out_of_the_partial_state` |
| W58 | C | In version 12 a leave can lose to its user's join, if a lagging resident had the rejoin cite levels that lost. | Fixed | `a_leave_counts_after_a_return_through_a_resident_that_had_levels_which_have_lost` |
| W59 | C | After our user changed the levels on a lie and we rejoined, the room rejects another user's join or leave. | Fixed | `a_join_counts_after_a_return_on_a_false_state_though_its_invite_cites_levels_that_have_lost` |
| W60 | C | Likewise it rejects that user's own next messages, which rest on a rejected leave. | Fixed | `a_message_counts_after_a_return_though_its_sender_had_tried_to_change_stale_levels` |
| W61 | X | If our clock goes back by over a day, a leave loses to the join before it. | Fixed | `a_change_of_state_is_put_off_if_our_clock_has_gone_back_by_days` |
| W62 | D | A returning user's first message cites an ancestor of their join, which can put back an old join rule and undo another's join on every server. | Fixed | `a_newcomer_stays_though_the_kick_crossed_her_last_message` |
| W63 | D | A confirmed join to a restricted room that the others later set aside stays joined at home. | Fixed | `a_user_whose_confirmed_join_is_set_aside_is_out_at_home_though_they_could_join_again` |
| W64 | D | A change of name that crosses a ban and an unban leaves its user joined at home and out elsewhere. | Fixed | `servers_agree_on_a_user_whose_change_of_name_crossed_their_ban_and_unban` |
| W67 | B | An invented parent with a stale state does that here alone. | Fixed if a witness can tell; otherwise limit P8 | `no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes` |
| W68 | B | In version 12 a member keeps the loser of a race, such as its own promotion, in our state. | Fixed | `servers_that_are_told_different_states_at_different_moments_derive_the_same_ones` |
| W69 | B | The defence against that refuses an honest member's correction. | Fixed | `servers_that_are_told_different_states_at_different_moments_derive_the_same_ones` |
| W70 | B | Before version 12 a member makes a kick count here that has lost. | Fixed | `servers_that_are_told_different_states_at_different_moments_derive_the_same_ones` |
| W71 | D | While a gap is open, a kick, demotion or closing after it undoes what happened in it. | Fixed | `a_later_kick_leaves_what_its_target_did_during_a_gap_that_is_still_open` |
| W73 | F | Redacted power levels make us reject a later valid change, and joins then fail with 502. | Fixed | `a_change_that_turns_on_a_stripped_field_counts_once_another_witnesses_state_has_it` |
| W74 | F | We reject a valid change of the levels that is itself redacted. | Fixed | `a_change_that_turns_on_a_stripped_field_counts_once_another_witnesses_state_has_it` |
| W75 | F | We accept a redacted change of the levels that only its stripped fields forbid. | Fixed once merged | `a_change_that_crosses_a_lowering_of_invite_fares_alike_whole_and_redacted` |
| W76 | X | With 1,024 heads (128 for hidden events), the order of arrival decides which count. | Fixed: merged at once, and flagged until then | `the_state_is_flagged_while_there_is_a_crowd_of_heads` |
| W77 | D | A change on a branch shallower than our join does not count until it is cited or shown to be a head. | Fixed | `a_change_on_a_shallow_branch_counts_though_nothing_shows_it_to_be_a_head`, `an_overtaken_change_on_a_shallow_branch_counts_though_no_witness_names_it` |
| W78 | D | If that branch undoes a removal and ends with a departed server, its target's next join is set aside. | Fixed | `a_join_counts_though_the_branch_that_undid_its_ban_ends_with_a_server_that_has_left` |
| W79 | D | After a rejoin, an old event taken for a head puts our only user out, here alone (752046, which still fails). | Fixed | `an_ancestor_of_our_join_that_a_witness_names_as_a_head_does_not_put_our_user_out` |
| W82 | B | A change counts that cites levels made up in an unreachable moderator's name. | Fixed if one of the first three witnesses is plain and answers; otherwise limit P3 | `a_change_does_not_count_that_cites_keyless_levels_which_a_plain_witness_denies` |
| W84 | A | Seed 753611, so far untraced: a relay that lacked a stricter setting gave the message on as "public". | Fixed; P8 where nobody can tell the state | `a_message_behind_a_stricter_setting_that_we_lack_is_not_given_to_a_later_server` |
| W88 | G | Such a client can be shown a postdated event twice. | Fixed | `a_postdated_event_that_comes_back_just_at_its_date_is_not_shown_twice` |
| W89 | G | It keeps a member whose join counted only in the lost time. | Fixed | `a_member_whose_join_counted_only_in_the_lost_time_is_taken_from_the_client` |
| W91 | X | A restart loses a withdrawal that a client of sliding sync is owed. | Fixed. A client that gives up its `pos` [starts afresh](sliding-sync.md#a-client-that-gives-up-its-pos) | `a_withdrawal_in_a_room_of_no_list_outlasts_a_restart` |
| W93 | D | Our user's next message skips their last if a power event behind a gap crossed it. | [Open](rejoining.md) | `our_user_follows_their_own_message_that_a_hidden_power_event_has_crossed` |
| W94 | A | While a costly fork is resolved, a ban does not count and its target's messages are shown. | Fixed (bans; a kick can truly lose to a crossing join) | `a_ban_that_crosses_a_join_counts_at_once_though_the_crowd_is_costly_to_resolve` |
| W95 | X | A kick that withdraws an invite can be in a sync twice. | Fixed | `an_earlier_invite_does_not_replace_the_kick_that_withdrew_a_later_one` |
| W97 | C | After a private stay that ended under partial state, an invited user never sees a message that crossed their join (8300463). | Fixed | `a_message_whose_state_an_earlier_participation_guessed_is_shown_once_its_seal_is_lifted` |
| W99 | E | A first scroll has an event before its ancestor, on a branch that is found late or over 2,000 events back. | Fixed | `a_first_scroll_is_in_order_though_a_branch_is_found_after_its_ancestors` |
| W101 | E | A first scroll lacks messages of a side branch. | Fixed | `a_first_scroll_has_a_side_branch` |
| W102 | E | Every scroll is out of order if an event between the two is never given to us. | Fixed | `a_late_message_comes_before_a_descendant_beyond_an_event_that_never_comes` |
| W103 | E | A page taken from our incomplete store puts later scrolls out of order. | Fixed | `a_scroll_is_in_order_though_an_earlier_page_was_taken_from_an_incomplete_store` |
| W105 | E | A scroll passes a backlog that takes over eight minutes or stalls for 20 s. | Fixed where a witness has built on the gap. Otherwise a silent member's invented parent looks the same. | `a_gap_that_a_witness_has_built_on_stays_open_at_a_standstill_until_its_backlog_comes` |
| W106 | H | A user who is out has a soft-failed message shown by making up a stay. | Fixed | `a_user_who_was_never_let_in_is_not_shown_for_making_up_a_stay` |
| W107 | A | History is judged by an estimate, which shows rejected messages and hides valid ones. | Fixed, but for a peer that serves a rejected message as accepted, which is P4 | `a_long_history_has_a_message_that_crossed_its_senders_ban_or_mute` |
| W108 | H | A message that we had soft-failed is shown after our return, if an accomplice joined on top of it. | Fixed | `a_soft_failed_message_stays_hidden_though_a_banned_accomplice_has_joined_on_top_of_it` |
| W109 | X | A thread is counted short beyond 5,000 replies, or 200 on a crowded page. | Fixed | `a_newcomers_count_of_a_long_thread_has_every_reply_that_they_may_see_and_no_other` |
| W115 | X | After an empty disk a returning user's sync once lacked two messages. | Struck: it has no record, and [did not recur](lost-disks.md#two-reports-that-did-not-recur) |  |
| W116 | G | After an empty disk, a returning user's message does not follow their last, though a peer in reach has that. | Fixed, but for a key that the operator made together with a resident that has never heard of us, which is [a new server's very history](lost-disks.md#keys-that-wade-did-not-make) | `a_key_that_synapse_made_beside_no_database_is_taken_for_a_lost_disk`, `a_join_of_ours_that_is_older_than_the_database_shows_a_lost_disk`, `a_message_after_an_empty_disk_follows_its_senders_last` |
| W117 | G | The same in a room that the restored backup lacks. | Fixed; P7 for [a branch that may have no end](lost-disks.md#a-lost-event-behind-others-answers) | `a_lost_message_is_found_behind_over_a_thousand_answers_that_our_resident_lacks`, `a_lost_message_is_found_behind_the_answers_on_a_branch_that_is_shallower_than_our_join`, `after_a_restore_a_message_follows_its_senders_last_though_that_is_shallower_than_the_new_join` |
| W118 | G | After a restore, a peer whose answer failed is not asked again before we sign. | Fixed | `a_restored_server_asks_a_failed_peer_again_before_it_signs` |
| W120 | X | A stranger's to-device message arrives twice if 4,096 other strangers write before its repeat. | Fixed: an ID is kept for 30 days at least, and further strangers wait | `a_strangers_repeat_is_recognized_however_many_strangers_there_are` |
| W151 | A | History after an earlier stay ignores the states that we know, so it asks a peer or uses an estimate. | Fixed | `no_state_is_asked_for_where_history_follows_an_earlier_stay` |
| W160 | X | Beyond 2,000 events, an only copy that came with a failed or repeated join may not be passed on. | Fixed for the 2,000 events before the join, and the state at the join before | `a_change_that_only_a_lost_resident_had_is_a_tip_though_the_room_is_large` |
| W164 | A | Under partial state a server whose known members are all out is still sent changes of state. | Fixed | `under_partial_state_a_server_that_seems_out_is_given_no_later_change_of_state` |
| W165 | A | A message that was shown early before our last user left may never be judged. | Fixed | `a_message_that_was_shown_early_is_not_read_by_a_user_who_has_left_until_it_has_a_verdict` |
| W172 | B | An event that cites a forged old auth event counts until a peer tells a state, and beyond 64 ancestors for good. | Fixed at any distance. Until a state is told it looks like a true one (W49), and stands in a state that is flagged as interim. | `news_that_cites_a_forgery_is_withdrawn_though_the_forger_could_now_send_such_an_event` |
| W173 | B | Beyond 16,384 changes of state, stand-ins for keyless auth events stay though the key has come. | Fixed | `every_change_falls_with_the_forgery_that_it_cites_though_the_list_of_stand_ins_was_full` |
| W175 | B | In a large or deep room, one server's word on a boundary state or on history goes unchecked. | Fixed for a member's word; a witness's is P4 | `a_members_word_beside_our_join_decides_no_reading_and_is_replaced_by_a_witnesses` |
| W176 | X | A lazy client that slept through 64 rejoins keeps outdated members. | Fixed | `lazy_clients_that_sleep_through_seventy_rejoins_keep_no_outdated_member` |
| W177 | C | A returning user's events do not follow their last ones if that stay was never full and every peer denies the state. | Fixed | `a_return_follows_the_messages_of_a_participation_that_never_turned_full` |
| W180 | X | A confirmation by single sign-on needs no fresh login if `prompt=login` is taken out of the link. | Fixed | `a_confirmation_takes_a_fresh_login` |
| W181 | X | Previews fetch from any public port, and their delay shows whether a link was previewed. | Fixed | `a_client_for_web_sites_dials_other_ports_only_at_listed_addresses` |
| W187 | X | A policy server is not asked about history, so a scroll shows what it would hide. | Fixed | `history_lacks_what_the_policy_server_refuses_and_it_is_shown_nothing_older_than_the_policy` |
| W190 | X | Three moderators of another room can push out a dead witness's signature on a key. | Fixed | `moderators_of_another_room_do_not_push_out_a_witnesses_signature` |
| W195 | A | With `--strict`, a removed server's disk has a later message of shared history, from a giver that lacked the removal or still listed it. | Fixed by the rule of W22 and W25; the simulator now checks it by default |  |
| W202 | G | An old disk signs after 1.5 s though a peer in reach has its lost events (`rewinds` 291). | Fixed | `the_first_event_after_an_old_disk_waits_for_a_peer_that_is_in_reach_and_slow` |
| W204 | X | A client that was shown an invented user's receipt under partial state keeps it. | Limit: an omitted member's receipt looks the same, and Complement demands that one | `receipts_of_invented_users_are_gone_once_the_state_is_full` |
| W205 | D | If the clock went back, a rejected invite is taken for a user's last event. | Fixed | `a_rejected_invite_does_not_pass_for_a_users_last_event_though_our_clock_went_back` |
| W206 | G | A user's first event after an empty disk is dated by the clock alone, and can lose to their last. | Fixed | `a_join_after_an_empty_disk_outlasts_a_leave_from_before_our_clock_went_back` |
| W207 | A | A removed server can get in full a change from before our join that has no row. | Fixed | `a_change_from_between_a_ban_and_our_join_is_given_to_the_banned_server_only_redacted` |
| W208 | F | Nothing seeks the whole form of levels that come redacted in an auth chain or a later state. | Fixed | `replaced_power_levels_that_come_redacted_in_the_auth_chain_are_sought_whole` |
| W209 | B | Across a gap, whoever was a moderator by our join is taken to have been one all along. | Fixed, by depth and time | `a_moderator_from_before_our_join_undoes_nothing_older_by_omitting_it_and_kicking_its_sender` |
| W213 | B | After a partition and an invented parent, a user whose join stands reads messages from the other side that do not follow it. | Fixed | `a_later_join_in_a_false_state_opens_no_message_from_a_fast_clock` |
| W214 | H | A banned user's message that a wrong state first rejects is shown once the state is corrected. | Fixed | `a_message_that_was_wrongly_rejected_is_shown_only_if_its_sender_was_in_when_it_came` |
| W215 | D | A user whose inviter's kick crossed their join stays joined at home, while five servers set their branch aside. | Fixed | `a_plain_server_that_only_holds_our_join_does_not_outweigh_a_witness_that_denies_it` |
