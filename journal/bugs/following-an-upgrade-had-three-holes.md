# Following an upgrade had three holes

**Found by** a tester.

**How it showed.** A locked user was joined to the new room. A user who was refused once did not follow when the room opened. Tags and push rules stayed behind if the new room named no predecessor.

**The cause.** Only suspension was asked about. A refusal was remembered until a restart. Settings were carried over only by the join, which goes by the predecessor.

**The fix.** A locked user is passed over. Each look tries one of the refused again, and all of them once one gets in. The settings are carried over from the room that has the tombstone.

**The test.** `a_user_follows_with_their_tags_once_a_room_without_a_predecessor_opens_unless_locked`.

**Cost.** A closed successor gets one more request from each server at each look, which is hourly in the end. Without a predecessor, a crash just after the join still leaves the settings behind.
