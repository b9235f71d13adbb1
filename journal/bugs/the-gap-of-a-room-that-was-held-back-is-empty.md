# The gap of a room that was held back is empty

**Found by** a model testing federation.

**How it showed.** A client without lazy loading synced while its new room was partial. At full state it got the room with a limited timeline, and `/messages` from `prev_batch` to its last token had none of the earlier messages. A scroll without `to` had them.

**The cause**, from reading the code. The token moves on while the room is held back (`sync/held_back.rs`), and `/messages` takes `to` as a plain position.

**The fix.** `/messages` takes such a token back to the last lazy answer, or else to the user's last departure, as the sync does.

**The test.** `the_gap_of_a_room_that_was_held_back_has_its_messages`.
