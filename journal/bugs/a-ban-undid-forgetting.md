# A ban undid forgetting

**Found by** a model testing clients.

**How it showed.** A ban or an unban brought a forgotten room's history back.

**The cause.** A room was forgotten only until the next member event.

**The fix.** That now lasts through leaves and bans. An invite, a knock or a join ends it.

**The tests.** `a_room_stays_forgotten_through_a_ban_and_an_unban_but_not_an_invite`.

**What is left.** A room that has come back must be forgotten again, since its record does not say whether a join came in between.
