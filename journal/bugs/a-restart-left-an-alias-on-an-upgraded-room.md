# A restart left an alias on an upgraded room

**Found by** a model testing everyday chat.

**How it showed.** After a restart just after the join, the alias and the directory still led to the old room.

**The cause.** Rooms were looked at only after a change, and an error waited for the next event.

**The fix.** Every room is looked at when the server starts, and one that fails is looked at again.

**The test.** `an_alias_follows_an_upgrade_despite_a_restart`.
