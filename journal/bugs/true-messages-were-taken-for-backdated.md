# True messages were taken for backdated

**How it showed.** Among honest servers, the [rule against backdated messages](a-banned-user-wrote-history-under-partial-state.md) hid what a user had truly said:

- beside our join, though their ban or the room's closing was undone when a partition healed, and they were a member;
- before our join, behind a lost event, or behind the frontier that an older build had saved;
- before our join, if backfill had walked a side branch first that left over 2,000 events earlier.

**The cause.** The rule went by the state at our join alone, and took a message that was not known to be an ancestor for one that was known not to be.

**The fix.** A message is hidden only while the current state shuts its sender out too, and only in a participation whose ancestry backfill has followed without a break.
Those that nothing else hides are listed, and are shown as soon as either ends or they prove to be ancestors. The walk that proves it goes through all the rows that were noted, however old.

**Tests.** `a_ban_that_loses_in_resolution_hides_nothing`, `a_closing_that_is_undone_hides_nothing`, `a_lost_event_does_not_hide_the_older_history_of_a_banned_user`,
`a_long_way_from_our_join_to_a_side_branch_hides_no_history_of_a_banned_user`, `a_frontier_that_an_older_build_has_saved_hides_no_history_of_a_banned_user`, and a story of a true message behind a lost event.

**The cost.** A new field of the room. Backdated messages are shown once their sender is unbanned or the room is opened. The rule does not apply to a join by an older build,
and ends for good when backfill gives up on an ancestor, even one that only lacks its key. The list holds 1,000 messages from each of 256 senders, and further ones were shown until [the rule was replaced](../which-old-events-are-history.md).

**Later: a loss no longer ends the rule,** since whoever withheld one ancestor could have backdated messages shown. That broke the story, so we looked for something that tells its true message from a backdated one.
Parents, depth and date are the sender's to choose. That a resident's page has it proves nothing, since servers give soft-failed events too and do not mark them. Only the lost event names it.
So the story became `what_a_banned_user_said_behind_a_lost_event_is_hidden_until_that_comes`, in which the message has a backdated twin. Both are hidden, and only the true one is shown once the lost event comes.
The earlier rule fails it by showing the twin.
