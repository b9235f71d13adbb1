# A repeated join muted a room again

**Found by** a model testing everyday chat.

**How it showed.** A user unmuted an upgraded room, and followed the old room's link once more. The mute was back.

**The cause.** Settings were copied after every request to join.

**The fix.** A finished copying is recorded, and a member's further joins then copy nothing.

**The test.** `a_repeated_join_does_not_mute_an_upgraded_room_again`.
