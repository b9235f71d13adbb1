# Presence denied a shared room during partial state

**Found by** a model testing clients.

**How it showed.** `GET /presence` of an omitted member gave 403.

**The cause.** A member whom the partial state lacked counted as no member.

**The fix.** The request waits for full state, and gets 503 if that takes too long.

**The test.** `presence_denies_no_shared_room_during_partial_state`.
