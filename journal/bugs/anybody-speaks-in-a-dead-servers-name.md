# Anybody could speak in the name of a server that does not answer

**How it showed.** In a public room, a server invented a key for a web site that had never been a homeserver, or for our own name in other
capitals. It pushed a join and a message in that name, and after ten minutes they were shown. A member that had supplied the state could do the same for a real, dead member.

**The cause.** When no notary or witness knew a server, we took its key from the room's ordinary members, for events that need no power.

**The fix.** That is gone, with its limits and its checks. `federation.presume_dead_after_s` is still accepted, and does nothing.

**Tests.** `a_key_that_a_member_vouches_for_verifies_no_event_and_no_request`, and the rest of `security/members_word.rs`.

**The cost.** If a server joins, speaks and dies before we, a notary or a witness have its key, its true events are not shown here and do not count.
Nothing tells them from forgeries. The room [goes on without them](one-keyless-event-freezes-the-state.md). What an earlier version took on members' word stays.
