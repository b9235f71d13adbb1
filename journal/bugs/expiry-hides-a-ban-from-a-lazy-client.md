# Expiry hides a ban from a lazy client

**Found by** a model testing clients.

**How it showed.** With `retention.messages_for`, a lazy-loading client was away until a ban and a join had expired. Its next sync was limited but had neither member event. A client that does not ask for `/members` again would share room keys by its old list.

**The cause**, from reading the code. Probably `mark_at_since` in `sync/room.rs` finds no mark once that has expired, so the room starts afresh, without its members.

**The fix.** A lazy client whose token has lost its mark is sent every member, unless its user has only just joined. Nothing is left to say which members it lacks, so in a huge room that is a large answer.

**The test.** `a_lazy_client_learns_of_a_ban_that_has_expired`.
