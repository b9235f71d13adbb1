# Sliding sync took a room for sent

**How it showed.** In three ways a client of sliding sync was not told what a client of `/sync` is.

- It followed a room with partial state, subscribed to it with all members, and gave that up again. What had been said meanwhile never came, and nothing was `limited`.
- It had been shown an event, which was withdrawn. If the server restarted before its next sync, no redaction came.
- A room was behind its window with unseen messages. The user was kicked and invited, and the server restarted. The stay ended without those messages, and without `limited`.

**The cause.** A room that was held back was recorded as up to date. A forgotten connection sent its rooms `initial` and without notices, though clients keep the events that they have.
And the end of a stay went on from `pos`, where the room need not have stood.

**The fix.** A room that is held back counts as out of the window. A connection that is resumed names, with each room, what was withdrawn since that `pos`. The end of a stay in a room of which it has no record is `limited`.

**The tests.** `what_is_said_while_a_subscription_keeps_a_partial_room_back_is_not_missed`, `a_sliding_sync_is_told_of_a_withdrawal_though_a_restart_has_come_between`,
`a_room_that_was_left_behind_the_window_has_a_gap_after_a_restart`.

**The cost.** None. That left [a room that was behind the window](a-restart-lost-a-withdrawal-behind-the-window.md).
