# Sticky events never came if they were asked for later

**Found by** a model testing everyday chat.

**How it showed.** A sliding sync that turned the extension on in its second request got none.

**The cause.** The connection did not note that its rooms had been sent without them.

**The fix.** It notes that for each room.

**The test.** `sliding_sync_gives_sticky_events_if_asked_later`, `sticky_events_of_a_quiet_room_come_once_when_their_extension_is_turned_on`.
