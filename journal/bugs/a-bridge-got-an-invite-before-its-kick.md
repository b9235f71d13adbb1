# A bridge got an invite before its kick

- **Found by** a model testing bridges and moderation.
- **How it showed.** After a kick and a new invite from another server, the kick was the last that the bridge heard.
- **Cause.** Memberships from outside a room's graph came first in a round.
- **Fix.** They come last, since one that still stands is its user's latest.
- **Test.** `a_bridge_gets_a_kick_before_the_invite_that_follows_it`.
