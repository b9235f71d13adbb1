# Expiry hides a ban from a lazy client (open)

**Found by** a model testing clients.

**How it showed.** With `retention.messages_for`, a lazy-loading client was away until a ban and a join had expired. Its next sync was limited but had neither member event. A client that does not ask for `/members` again would share room keys by its old list.

**The cause**, from reading the code. Probably `mark_at_since` in `sync/room.rs` finds no mark once that has expired, so the room starts afresh, without its members.

**The fix.** None was tried.

**The test.** `a_lazy_client_learns_of_a_ban_that_has_expired` is expected to fail.
