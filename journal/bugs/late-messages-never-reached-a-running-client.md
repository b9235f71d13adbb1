# Late messages never reached a running client

**How it showed.** After an outage, the newest messages were shown past the gap. Their senders' earlier ones then went only into `/messages`.
No sync was `limited`, so no client looked there: one missed 728 of 1,000. They did not notify, and no bridge was sent them. An overtaken
redaction was lost in the same way, and clients went on showing the text.

**The cause.** One kind of row, `Quiet`, stood both for history and for news that was too late for a timeline, and nobody was told of either.

**The fix.** Such news is now `Late`. It notifies, and bridges are sent it. A late message, a reinstated event, or a message that backfill finds
beside our join's ancestors leads to a *gap notice*, which makes the next sync of either kind `limited`. A room gives at most one in five seconds, and one
that is owed outlasts a crash. A client's token may be past the message by the time of the notice, so `/messages` between two sync tokens also gives
the late rows that were noticed after the earlier token.

A client scrolls back only from the start of a timeline. So one that is `limited` for a notice, and a client's first, begins after the last late message's place.
An event from before our join that is fetched as a parent is moved to before the join, so that it cuts no timeline.

The first version of this fix had three holes, each of which has a test in `syncing/late.rs`. A user who left while a notice was owed had a `limited` sync, but did not find
the message between its tokens. A filtered first sync claimed to be whole though a late message came before it. And a late message stayed unread after a receipt for
the room's last message, since it follows that one in the log: a receipt now covers the late rows just after it that belong before it.

We do not hold a message back while its sender's redaction waits. That would stop a moderator's messages for as long as any ancestor is missing.

**The tests.** `a_late_message_makes_each_kind_of_sync_limited_notifies_and_reaches_a_bridge` and
`the_notice_for_a_second_one_outlasts_a_crash_and_filling_the_gap_finds_it`, and `a_timeline_begins_after_the_late_messages_so_that_scrolling_back_finds_them`.

**The cost.** Most clients drop their timeline at each notice, and the room's unread counts are worked out again. A bridge gets a late message after its
successors. There are two new tables, a new kind of row, and one more number in some pagination tokens.
