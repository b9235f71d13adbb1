# A first sync lacked a room that the user was kicked from

**How it showed.** A kicked user found the room missing on a new device, with no word of why.

**The cause.** Only a ban was told unasked. Synapse tells of any removal.

**The fix.** So do we, until the room is forgotten.

**The tests.** `a_first_sync_tells_of_a_kick_or_a_ban_until_the_room_is_forgotten`.

**The cost.** A first sync reads the member event of each room that the user has left.
