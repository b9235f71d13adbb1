# A room that could not be read stalled all announcements of devices

**How it showed.** With one record of one room damaged, no server heard of a change of devices by that room's members, or by anybody after them.

**Cause.** Any error ended the announcer's loop, which began again with the same user.

**Fix.** For a change, a room that cannot be read counts as tracked. What a room owes to its newcomers is tried again by itself.

**Test.** `a_room_that_cannot_be_read_keeps_no_change_of_devices_from_being_announced`.

**Cost.** The servers of a large unencrypted room hear of changes while it cannot be read.
