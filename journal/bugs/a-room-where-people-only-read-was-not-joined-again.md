# A room where people only read was not joined again

**How it showed.** After an empty disk, a plain server sent us receipts for a room that counted our user in. They came back only when somebody spoke.

**The cause.** Only a pushed event had us look for our users in an unknown room.

**The fix.** A receipt does too. We look at the event that it names, and at the state before that. Receipts have their own turn, once an hour for each room, since one for an old event shows nothing.

**The test.** The story `after_an_empty_disk_a_receipt_brings_us_back_to_a_silent_room`.

**The cost.** The first 64 KiB of a plain server's EDUs are parsed twice. A stranger can have us ask it for a state by a receipt, as it could by an event, and within the same bounds.
