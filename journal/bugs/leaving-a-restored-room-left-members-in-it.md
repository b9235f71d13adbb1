# After a restore, leaving a room left some of our users in it

**Found by** a model that looked elsewhere for [the same mistake](moderation-searched-an-old-copy.md).

**How it showed.** `wade rooms leave` succeeded, and a user who had joined since the backup stayed.

**Cause.** It listed the members once, before the room had caught up.

**Fix.** It lists them again after the leaves, until none is new.

**Test.** `leaving_a_room_after_a_restore_takes_out_who_joined_since`.
