# A ban during partial state outlasted the unban

**How it showed.** A newcomer was banned before the resync had ended, and unbanned again. Their own server refused every later join.

**The cause.** A room with an open resync counted as one that we follow, though no plain peer tells a server that is out of an unban.

**The fix.** We refuse a banned user ourselves only while we have a member and full state. Otherwise the room is asked.

**The test.** `a_user_who_was_banned_during_partial_state_can_join_after_the_unban`.

**The cost.** None.
