# True messages were taken for backdated

**How it showed.** Among honest servers, the [rule against backdated messages](a-banned-user-wrote-history-under-partial-state.md) hid what a user had truly said:

- beside our join, though their ban or the room's closing was undone when a partition healed, and they were a member;
- before our join, behind a lost event, or behind the frontier that an older build had saved;
- before our join, if backfill had walked a side branch first that left over 2,000 events earlier.

**The cause.** The rule went by the state at our join alone, and took a message that was not known to be an ancestor for one that was known not to be.

**The fix.** A message is hidden only while the current state shuts its sender out too, and only in a participation whose ancestry backfill has followed without a break.
Those that nothing else hides are listed, and are shown as soon as either ends or they prove to be ancestors. The walk that proves it goes through all the rows that were noted, however old.

**Tests.** `a_ban_that_loses_in_resolution_hides_nothing`, `a_closing_that_is_undone_hides_nothing`, `a_lost_event_does_not_hide_the_older_history_of_a_banned_user`,
`a_long_way_from_our_join_to_a_side_branch_hides_no_history_of_a_banned_user`, `a_frontier_that_an_older_build_has_saved_hides_no_history_of_a_banned_user`, and the story `a_lost_event_does_not_hide_what_a_banned_user_truly_said`.

**The cost.** A new field of the room. Backdated messages are shown once their sender is unbanned or the room is opened. The rule does not apply to a join by an older build,
and ends for good when backfill gives up on an ancestor, even one that only lacks its key. The list holds 1,000 messages from each of 256 senders, and further ones were shown until [the rule was replaced](../which-old-events-are-history.md).
