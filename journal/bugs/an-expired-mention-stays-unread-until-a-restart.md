# An expired mention stays unread until a restart

**Found by** a model testing clients.

**How it showed.** With `retention.messages_for`, a mention expired unread. Every sync still counted it, and a new client had no event to send a receipt for. A restart cleared the count.

**The cause**, from reading the code. `resume` in `notifications/room.rs` keeps the cached counts, and nothing trims them to what is still shown.

**The fix.** What lies before the horizon is dropped from the unread. Expiry also wakes the syncs of the room, and those whose count has changed are told.

**The test.** `an_expired_mention_is_not_counted` and `a_running_client_is_told_when_an_unread_mention_expires`.
