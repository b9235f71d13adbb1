# A blocked room stopped a user's notices

**Found by** a model testing the operator's tools.

**How it showed.** Once a user had left their room for notices and it was blocked, `wade users notify` failed for them. If they were only invited, it succeeded and they could never read the notice.

**Cause.** The room was used for as long as its sender was in it.

**Fix.** A user who is not in the blocked room gets a new one.

**Test.** `a_user_who_cannot_enter_their_blocked_room_for_notices_gets_another`.
