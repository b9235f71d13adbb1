# An invite hid what was said before a kick

**How it showed.** A member was kicked and invited again between two syncs, or their join lost for a moment to the knock before it. The client was given only the invite or
the knock. What had been said since its last sync was in no timeline, nor in the gap of the sync on their return. If they ignored the inviter, the client never heard of the kick.

**The cause.** A sync spoke only of the latest membership, and later ones take it that a room was shown up to the user's departure. An invite, a knock, and their end from outside the room have no timeline.

**The fix.** A stay that such a membership would hide is told first, under `leave`. The token says that a membership is owed, and the next sync gives it without waiting.
Sliding sync does the same. Synapse lists the room in both sections of one answer, which leaves [some clients](https://github.com/matrix-org/matrix-js-sdk/issues/2990) without the invite.

**The tests.** `a_client_that_sleeps_through_a_kick_and_an_invite_gets_what_was_said_before`, and the others in its file.

**The cost.** Such an invite comes one sync later. A token may end in `M` and a position.
