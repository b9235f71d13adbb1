# A live location marked mentions as read

**Found by** a model testing everyday chat.

**How it showed.** Each beacon that a user's phone sent cleared the room's unread mentions.

**The cause.** Any message counted as a sign that its sender had read the room.

**The fix.** A beacon does not, nor does an encrypted event with a beacon's kind of relation.

**The test.** `a_live_location_marks_no_mention_as_read`.
