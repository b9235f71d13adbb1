# A message that was taken for a backlog was never shown

**How it showed.** Sixty messages on side branches from before our join were pushed and acknowledged. Sixteen were shown. The rest were missing even after scrolling to the room's creation.

**The cause.** [A backlog is stored without a state](a-backlog-after-a-join-cost-a-state-for-each-event.md), and left to backfill. But backfill was only led to such an event's parents,
so it found the event itself only if something cited it.

**The fix.** These events are listed on disk. When backfill has come down to the depth of one without passing it, that one is put in the frontier.

**Test.** `a_message_that_is_taken_for_a_backlog_is_shown_on_scrolling_though_nothing_cites_it`.

**The cost.** One more field of the room, which is empty in older databases. It lists up to 8,192 events, and is written whole at each commit that changes it. While it is full,
a further event costs a state again. That also bounds what a member can have stored in this way, unjudged and outside its quotas.
