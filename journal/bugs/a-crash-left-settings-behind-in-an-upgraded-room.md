# A crash left settings behind in an upgraded room

**Found by** a model reading the code.

**How it showed.** After a crash between a join and the copying of the user's settings, the new room had no tags and was not muted.

**The cause.** Nothing on disk said that the copying was still to be done.

**The fix.** That is noted before the join, or before an upgrade's tombstone, and each start does what is noted.
Earlier crashes left no note, and their settings are not copied, since the user may have removed them.

**The cost.** Two more small commits for a join to a room that has a predecessor, or that we are not in.

**The test.** `settings_follow_a_join_though_the_server_crashed_before_it_copied_them`.
