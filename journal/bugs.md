# Bugs, and how each was found

One row for each bug that changed no decision. A seed finds its bug only on the build that it ran on, so each is kept as
a test. The commit is the one that records the fix. Where no test is named, it is in that commit.

| found by | cause | test | commit |
|---|---|---|---|
| reading, as an attacker | One event at depth 1,000,000 and one at depth 1 kept everybody between them out of the sync timeline. | `wade-rooms/src/tests/hostile.rs` | `da53d22` |
| the same | A demoted moderator could redact for ever by citing old power levels. The first fix fell to a redaction that also chose old parents. | the same | `da53d22` |
| the same | Pending events were counted and not weighed, so one server's 20,000 could be 64 KiB each. | the same | `da53d22` |
| the same | A conflict was a table of slots by states. 4,000 joins on one parent took 1,179,444 kB and 1.05 s a merge, and now 60,980 kB and 56 ms. | the same | `da53d22` |
| the same | `send_join` chose what the writer resolved, before any check of the event. | the same | `da53d22` |
| the same | The index of a large answer took an entry for each `{}` in up to a gibibyte. | | `7aa13b8` |
| the same | An `/event` answer was not compared with the question. | | `59d236b` |
| the same | A kilobyte with any old event in it had a delegate push that event to the whole room, again and again. | | `59d236b` |
| `fanout-gaps`, seed 13 | A message sent while a rejoin was under way got a 403. | | `de7b18c` |
| `fanout-gaps`, seed 51 | Four plain peers lacked a message whose origin lost its disk. | | `1b751b2` |
| `fanout-gaps`, first run | 16 events were missing on four stand-ins, which named as heads what only their neighbours had. | | `cca1628` |
| the first storm | The record of each sender's latest event forgot everything at 16,384 senders, and at a restart. | | `faea346` |
| the first storm | A peer-supplied state outlived its gap, and an event stayed a head if only a rejected one led on from it. | | `faea346` |
| a healed partition | The writer took "not admitted to the cache" for "not held", and showed three events twice. | | `54768e4` |
| simulator, 4 of the first 100 seeds | A commit failed and was on disk all the same, and every waiting sync spun. | | `a6a0189` |
| simulator | After such a commit a room could not be joined until a restart. | | `bda33f7` |
| simulator | A server on an old disk never asked an event's own server for its parent. | | `bda33f7` |
| simulator | An old head, once raised, blocked its own descendants. I first blamed an event that we held and had never added. | | `bda33f7` |
| simulator, 67 users in 2,000 seeds | The answer to `send_join` was lost, so the room counted in a user whose server dropped everything. | | `0567524` |
| simulator, seeds 4,000 to 6,000 | A returning user's last message was a head for everybody but us. I took it for a wrong clock. | | `5edd978` |
| simulator, with clock jumps | A sender's order was forgotten when the server left and came back. | | `5fa77b4` |
| simulator | A sync repeated two events after a user was put out by resolution, came back and left. | | `92ee450` |
| simulator | A lazy-loading client kept members from a join that had to be made again. | | `f7b8116` |
| simulator, seeds 700011249 and 700012033 | The only copy of a message was a boundary event, which nobody passed on. With the fix it arrives within 11 s. | | `70dd79c` |
| `chaos`, seed 9100 | Each search for a missing event asked a new stranger: 228 requests went to 187 servers, and now to 47. | | `f6c2721` |
| `chaos` | The join feed ended after three empty pages while a fork was healing. The longest silence went from 3.1 s to 1.8, 1.6 and 0.6 s. | | `f6c2721` |
| `chaos` | A server gave up catching up because its disk was full, and later signed on the old state. | | `f6c2721` |
| `storm-resident-dies`, seed 9412 | Every page of history was first asked of the dead resident, for 5 s. I first blamed the cross-checks. | | `262882c` |
| `long-history` | The generator dated the last events 194 days ahead: it allowed 1.6 s for each event and let 2.4 s pass. | | `705b66a` |
| Element Web, by hand | A new user got no cross-signing and so no recovery: Element sets it up only if `/versions` has `org.matrix.e2e_cross_signing`. | `element_is_told_that_it_can_set_up_cross_signing` | `52bb6c9` |
| the same | An invitation from another Wade server showed as "Empty room", since its preview lacked the inviter's member event. | `an_invite_from_another_server_says_who_is_inviting` | `83b55de` |
| the same | The settings said "Unable to load email addresses": ruma leaves an empty list out. | `the_empty_list_of_addresses_is_there_for_elements_settings` | the same |
| the simulator, with forgeries | An event whose state had been assumed was offered again, and leaving the pending list ended the search for its state. The room stayed partial for ever. | `an_assumed_state_is_still_asked_for_after_a_peer_has_offered_its_event_again` | `4fd185a` |
| random graphs | A re-authorization skipped the first row of a message that had been set aside and stayed shown. | `a_partial_join_ends_right_though_some_states_are_unavailable_for_a_while` | `a2091b4` |
| a run with a wrong clock | A newcomer whose clock was slow fetched minutes of the past before it showed news. The join's parents now correct its time. | `a_newcomer_whose_clock_is_slow_shows_news_without_fetching_the_past` | `ea59eb1` |
| reading, as an attacker | An outsider could name a head and have us ask it for the gap, in a request that names our own heads. | `an_outsider_that_names_a_head_is_asked_nothing` | `b7daf84` |
| the same | A second invite erased the record that a user had declined, so a resident could put them in. | `a_second_invite_does_not_help_a_resident_to_put_in_a_user_who_has_declined` | `da60549` |
| simulator, scrolling back | A branch that turned up late was put before the room's creation, where no client looks. | `a_branch_that_turns_up_after_all_other_history_comes_after_the_rooms_creation` | `6adb0bf` |
| simulator, 6 of 120 seeds spun | Backfill puts the room's creation 2³⁹ rows below the rest of its history, and the indexer set out to summarize every block between. | `no_seed_breaks_a_promise` | `d04dcfb` |
| simulator, 2 of 1,500 seeds | A parent that had come before its key stayed missing once it was proven, and every answer that had it was dropped as a duplicate. The server never caught up. | `a_parent_of_our_join_that_came_before_its_key_is_no_longer_missing_once_it_is_proven` | `1fa3c8b` |
| the saved databases | The lease's table is outside the versioned schema, and gained a column that older PostgreSQL databases lacked. | `every_older_postgresql_database_opens_and_answers_as_before` | `a99f779` |
| simulator, with clock jumps | A message was shown early after a deeper one of its sender, because the graph could not yet say which came first. | `an_old_message_from_a_fast_clock_is_not_shown_after_its_senders_later_ones` | `adfe714` |
| simulator, 4 seeds in 9,000 | A branch from beside our first join turned up after we had joined again. It was left to that first gap, which nothing filled unasked. | `a_branch_from_beside_our_first_join_is_fetched_unasked_though_we_have_joined_again` | `be26d00` |
| Element Web | An accepted direct chat was filed as an ordinary room, because the user's join had no `prev_content` in `state_after`. And an invite to another server did not name its target. | `a_direct_chat_across_servers_can_be_named_and_recognized_on_both_sides` | `b76be8e` |
| simulator, 7 of 500 seeds with forgeries and quarrels | A moderator edited the power levels that partial state showed, and so signed a forger's changes. An edit now waits until its original is confirmed. | `a_moderator_does_not_make_forged_power_levels_valid_by_editing_them` | `2ba751e` |
| simulator, 6 of 9,000 seeds | A server that was out named its heads to peers that no longer follow them up, and kept the only copy of an event. | `a_server_that_was_kicked_hands_over_a_head_that_only_it_has` | `d03fc59` |
| simulator, 3 of 9,000 seeds | A branch that a lost event had cut off never reached a plain server that joined later. | `a_branch_that_a_lost_event_has_cut_off_reaches_a_server_that_joins_later` | `d03fc59` |
| simulator, with quarrels | An author's copy without content was final, though it had only counted us out for a kick that was then undone. | `a_message_gets_its_content_though_its_own_server_first_withholds_it` | `b2a3cf9` |
| simulator, 4 of 1,500 seeds with deaths | A reminder of our own restricted join needed the key of its authoriser, who was gone. | `an_emptied_server_is_reminded_of_a_restricted_join_though_the_authoriser_is_gone` | `d03fc59` |
| simulator, with forgeries | What partial state had rejected stayed hidden if we joined again before the state was full. | `a_message_that_forged_power_levels_kept_out_is_shown_after_a_rejoin` | `9f2ff41` |
| the same | What full state had rejected was accepted by the partial state of a later join, and never withdrawn. | `what_full_state_has_rejected_is_not_shown_after_a_rejoin` | `9f2ff41` |
| simulator, with crashes | A resident saved a joiner's key after its join, and after a crash nobody could verify that join. | | |
| `wild`, seeds 30, 42 and 47 | A user left during partial state and came back. History from before the first join was then checked against that partial state, and showed forged events. | `history_from_before_a_participation_that_never_had_full_state_is_checked_by_the_next` | "rooms: check history by the next full state if a participation never had one" |
| simulator, with a lying resident | A gap was bridged by a peer's state, which had a user's leave. When the gap was filled, her earlier messages soft-failed against it. | `a_message_in_a_gap_is_not_hidden_by_its_senders_leave_that_came_after_it` | |
| simulator, with changing join rules | A join lost to the closing of the room. The user was then invited, and her first messages stayed hidden though nobody had removed her. | `a_hidden_message_reaches_history_if_its_senders_join_crossed_a_closing_and_he_is_then_let_in` | |
| simulator, with lost disks | Nobody could add our join to the graph, and the user was banned meanwhile. We did not join again, and she stayed joined at home. | `a_user_whose_join_nobody_can_add_and_who_is_banned_meanwhile_does_not_stay_joined_at_home` | |
| simulator, with a lying resident | A resident with the wrong state let a banned user in. The others rejected the join and refused us the state before it, so the user stayed joined at home. | `a_server_whose_join_we_reject_may_have_the_state_before_it` | |
| simulator, with clocks put back | The room's first events looked newer than our join, so we followed parents to the creation and showed it as news. | `the_creation_comes_first_though_clocks_that_were_put_back_led_us_to_it` | |
| simulator, with forgeries | A message from before our second join was hidden for backfill to show, and backfill was given only its parents. | `a_message_that_was_waiting_when_we_joined_again_is_shown_as_history` | |
| simulator, with forgeries | A kick was shown, set aside at the end of the resync, and put into the timeline again when it came back. | `a_kick_that_was_set_aside_with_it_and_comes_back_is_not_for_a_second_sync` | |
| a run in a large room | A server whose only user left during the resync was refused the chunks, and downloaded the whole state instead. | `leaving_during_the_resync_does_not_set_off_a_download_of_the_whole_state` | |
| simulator, with forgeries | An honest message cited power levels that its own sender had set under partial state, and was rejected with them. | `our_own_moderator_sets_no_power_levels_until_the_witnesses_are_heard` | |
| simulator, 4 of 13,000 seeds | A join's template cited an older membership in place of one with an unconfirmed auth event, so a server that had lost its disk did not believe the reminder. | `a_template_cites_the_membership_that_we_count_though_it_rests_on_an_unconfirmed_event` | |
| simulator, 3 of 13,000 seeds | A rejected event that nothing cited never reached a plain server that joined later. | `a_rejected_tip_reaches_a_server_that_joins_a_small_room_later` | |
| simulator, 2 of 13,000 seeds | A server that had left by itself was never shown that its return had lost to a join rule. | `a_server_that_left_is_owed_the_change_of_the_join_rule_to_which_its_return_has_lost` | |
| reading, as an attacker | A witness from outside could list any server into a private room during partial state. | `a_witness_from_outside_cannot_list_anybody_into_a_private_room` | |
| the same | A token was checked only when a request's head arrived, though its body may take two minutes and a sync ten. It is checked again after the body, and before a read is answered. That check is of the device, since refusing a token that has been refreshed meanwhile would log its client out. | `security/ended_sessions.rs` | |
| the same | A peer's 401 was kept from clients, but not the error code that goes with it. | `another_server_cannot_tell_our_users_that_their_sessions_have_ended` | |
| the same | Notifications took every row after a user's join for visible, and a late event from before it is not. | `a_message_from_before_a_users_join_does_not_notify_them_by_arriving_after_it` | |
| the same | The ACL did not apply to a room's policy server. | `a_policy_server_that_the_acl_shuts_out_is_shown_nothing_more` | |
| an audit on real machines | A restored server told a user who had since left that their join was done, from a state that it knew to be old. | `a_restored_server_does_not_tell_a_user_who_has_since_left_that_they_are_joined` | |
| the same | A server whose old state listed no peers declared itself caught up while its own lost events were still waiting for their parents. | `nothing_is_signed_while_a_lost_event_that_has_come_back_waits_for_its_parents` | |
| random graphs | Once a child was woken only by its last parent, one that was listed as waiting for a parent already in the graph was never woken. | `any_gaps_and_any_lies_about_them_leave_no_trace_once_they_are_filled` | |
| an outside audit of six servers under faults | While we were out, two messages were shown early past a missing one. After a rejoin backfill took them for the end of the gap, and 13 events never came. | `scrolling_back_goes_on_past_messages_that_were_shown_early_before_a_rejoin` | |
| `raid`, seed 8401 | Messages that came 2 to 3 s after a join passed a missing parent after 200 ms, though the user had long been reading. Their senders' earlier messages then never reached a sync. | `once_the_newcomer_has_read_some_news_its_messages_wait_as_long_as_any` | |
| the same | History could show a rejected message of a user whose join had lost to the closing of the room. The state at our join had no line for that user, and so the join that the message cited stood in. In that run a stand-in's wrong state was most likely the cause. | `history_lacks_what_was_said_after_a_join_had_lost_to_the_closing_of_the_room` | |
| Complement, `TestJumpToDateEndpoint` | Just after a join, a jump to a date before it found nothing. The last row of the log was taken for the latest, and it was the join's parent. | `a_date_between_the_last_message_and_a_fresh_join_leads_back_to_that_message` | |
| simulator, with `visibility` | A participation that ended under partial state left a guessed state in charge of who may see a message. The true one was not asked for if the message's parent had come after it, nor after a restart. | `a_branch_keeps_its_own_visibility_if_its_parent_came_later_in_an_unfinished_participation`, `a_secret_of_an_unfinished_participation_stays_hidden_and_a_restart_asks_for_its_state` | |
| the same | Messages were shown early by a state that had stood still since we left, or on a branch from before our join, and were then seen despite the history visibility. | `a_message_is_not_shown_early_if_our_state_cannot_tell_who_may_see_it` | |
| the same | A message stayed without its content: its author had got it back redacted after a lost disk, so nobody else was asked; or the search was dropped because one commit failed; or a commit failed, was on the disk, and the cache kept the redacted copy. | `a_message_gets_its_content_from_another_server_if_its_own_has_none_either`, `content_that_a_commit_has_restored_is_shown_though_the_commit_reported_a_failure` | |
| simulator, with `join-rules` | A leave or ban that was shown from outside the room was shown again when the graph brought it. | `a_ban_that_ends_an_invite_is_not_shown_again_when_its_ancestors_come` | |
| the same | A client that missed the absence between two participations kept old state, if its sync found the new one partial. | `lazy_and_eager_clients_are_told_of_the_members_after_an_absence_that_ends_under_partial_state` | |
| the same | A user whose join had lost to a join rule, and who left and was then let in, counted as removed, so their messages stayed hidden. | `a_message_that_crossed_a_closing_reaches_history_though_its_sender_left_before_he_was_let_in` | |
| simulator | A rejoin turned the heads into tips, of which only 32 from each server were kept. The rest were never passed on, and would have changed the state. | `a_rejoin_keeps_every_one_of_a_members_hundred_heads_as_a_tip` | |
| random rejoins | A message that was shown early, and then became a parent of our next join, ended the backfill after that join. Its parents never came. | `each_event_is_shown_once_and_then_in_its_real_order_whatever_the_forks_and_the_clocks` | |
| the same | Under partial state, an event whose full state we knew from an earlier participation was asked about without end, since each answer was ignored. | the same | |
| an audit on real machines | After an old or an empty disk, peers kept devices that were lost with it, since we announced only changes that we knew of. | `end_to_end/encryption/lost_disks.rs` | |
| simulator, with history for the invited | The join feed brought history without content that its resident was not allowed, and nothing sought it. | `history_that_the_join_feed_brought_without_its_content_gets_it` | |
| an audit on real machines | For a name in the hosts file the resolver still asked for its IPv6 address and its SRV records, so a silent name server held up a first join for 12 s. | `a_host_in_the_hosts_file_needs_no_name_server` | |
| reading, as an attacker | A pending event has no state, so we gave it to any member whose join claimed an earlier depth and time. Our own clock must now agree. | `a_later_member_does_not_get_a_message_without_a_state_by_claiming_an_early_join` | |
| simulator | After a gap was filled, our next event still cited our last one from before it. That merge with the past undid a change of topic. | `our_next_event_does_not_cite_our_last_one_once_a_gap_after_that_is_filled` | |
| simulator | A join that was made again was pushed to us before the resident's answer, and so continued the participation that nobody counted. The room stayed partial. | `a_join_that_is_made_again_may_be_pushed_to_us_before_the_resident_has_answered` | |
| simulator | Events that came with a join that failed, or as history before a rejoin, were never passed on. | `what_came_with_a_join_that_failed_is_a_tip_once_another_has_succeeded` | |
| writing a test | A witness took an event out of the state at our join, and the resident, which could have shown it to be true, was never asked. | `a_witness_without_the_key_cannot_take_a_dead_servers_events_out_of_a_short_history_for_good` | |
| simulator, with `join-rules` and `old-parents` | Resolution dropped a join, and the state then had only an older leave, or none. That was taken for leaving by choice, so the user's server was never told. | `a_server_that_left_is_owed_the_heads_if_we_had_counted_its_return_before_that_lost` | |
| the same | Messages stayed soft-failed: against an invite that had crossed the sender's join, in a participation that ended before the sender was let in, or against a leave that had come first across two gaps. | `a_message_is_shown_though_our_state_has_only_an_invite_that_crossed_its_senders_join`, `a_message_that_crossed_a_closing_reaches_history_if_its_sender_is_let_in_while_we_are_out`, `a_message_is_shown_though_its_senders_leave_came_first_across_two_gaps` | |
| simulator, with `scroll-back` | History ended at a lost event, and was not shown at all once every peer was dead, though we held it. | `history_goes_on_from_what_we_hold_and_past_a_lost_event` | |
| the same | A message was kept out of history because its sender's server had lost that join with a disk, and made another beside it. | `history_has_what_was_said_on_a_join_that_lost_only_to_the_users_next` | |
| simulator, with forgeries | A notice of withdrawal was lost if the room was an invite at that moment. | `a_notice_that_falls_while_the_room_is_an_invite_comes_with_the_join` | |
| simulator, with liars and forgeries | So was one that fell between a client's last sync and its user's leave, if the next sync found an invite. | `a_notice_that_fell_between_the_last_sync_and_the_leave_comes_with_the_next_join` | |
| simulator, seed 10,142,339 | A server whose join had lost to its user's earlier knock was shown the heads once, too early to count them, and never again. | `a_server_that_goes_on_beside_its_users_recent_knock_is_shown_its_kick_again` | |
| simulator, seed 96,000,881 | Under partial state [a fork in the levels brought back a banned member](bugs/a-fork-brought-back-a-banned-member.md). | `a_fork_of_two_moderators_does_not_bring_back_a_member_whose_ban_is_omitted` | |
| simulator, seed 10,161,616 | A banned user's message that was shown early under partial state stayed shown if the state before it never came. | `what_a_banned_user_got_shown_under_partial_state_is_withdrawn_though_its_parent_is_lost` | |
| simulator, with a liar | A deceived resident kept its doubtful power levels out of our join, and our first message cited them. | `a_message_does_not_rest_on_newer_levels_than_the_resident_put_into_our_join` | |
| running new tests against an older build | The tests of ruling 13 had never been compiled, since no `mod` named their file. | `every_source_file_is_a_module` | |
| Complement, `TestUnbanViaInvite`, in one run of seven | A user who was banned before their client's first sync was never told. The room was just missing. | `a_first_sync_tells_of_a_kick_or_a_ban_until_the_room_is_forgotten` | |
| simulator | An event that was accepted under partial state and then rejected was neither a head nor a tip, and reached no other server. | `an_event_that_only_full_state_rejects_is_a_tip` | |
| simulator | An event that lacked an auth event stopped being a tip once its child was stored, though history could not lead a later member to it. | `an_event_whose_auth_event_is_lost_stays_a_tip_though_its_child_is_stored` | |
| simulator | After an empty disk, a second user's restricted join did not count at home if its authoriser was dead, though we had signed it. | `an_emptied_server_is_reminded_of_a_second_user_though_nobody_has_the_authorisers_key` | |
