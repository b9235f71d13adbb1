# A late join lost the settings of an upgraded room

**Found by** a model testing joins under faults.

**How it showed.** If the client hung up or the server crashed during the join of an upgraded room, the user's tags, mute and mark as a direct chat did not follow.

**The cause.** The request's handler carried them over, and the join outlived it.

**The fix.** They are carried over in the task of the join, and after any join that is finished later. A crash in the moment between the join and the carrying over still loses them.

**The test.** `a_join_that_ends_late_keeps_the_settings_of_an_upgraded_room`.
