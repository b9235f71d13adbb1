# A banned server could replay its handshake

**How it showed.** Its old `send_join` gave it today's list of a private room's servers. Its old `send_knock` gave it today's name and topic.

**Cause.** An event that was in the graph was taken again without any check, and answered from the present.

**Fix.** A repeated join or knock must be allowed by the current state.

**Test.** `a_banned_user_cannot_repeat_an_old_join_or_knock`
