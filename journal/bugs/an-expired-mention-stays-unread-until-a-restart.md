# An expired mention stays unread until a restart (open)

**Found by** a model testing clients.

**How it showed.** With `retention.messages_for`, a mention expired unread. Every sync still counted it, and a new client had no event to send a receipt for. A restart cleared the count.

**The cause**, from reading the code. `resume` in `notifications/room.rs` keeps the cached counts, and nothing trims them to what is still shown.

**The fix.** None was tried.

**The test.** `an_expired_mention_is_not_counted` is expected to fail.
