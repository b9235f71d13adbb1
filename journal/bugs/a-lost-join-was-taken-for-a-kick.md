# Our own lost join was taken for a kick

**Found by** the simulator (seed 55000056).

**How it showed.** After an old disk, a resumed join was given up. The room counted the user in, and their own server showed them as invited.

**The cause.** A join is not made again if its template cites a member event that we do not know, since that may be a kick. Here it was our own later join, whose note was lost with the disk.

**The fix.** We first ask the resident for the cited events that are new. If the user is joined it serves them, and one is then that join. If it does not, the join is given up as before.

**The test.** `a_join_that_is_resumed_from_an_old_disk_does_not_take_a_later_one_for_a_kick`.
