# Two guides failed under systemd

**How it showed.** After a restore by disks.md the unit did not start. With `media.dir` on shared storage, as postgresql.md asks, every upload gave 500.

**The cause.** The unit has `DynamicUser`. So `/var/lib/wade` is a link to a private folder, and moving it aside left the old folder in the way of the new one.
And the server can write nowhere else, under a user whose number may change.

**The fix.** The guides say to empty the data folder, and how to let the unit write to another.

**The test.** By hand, under systemd, before and after.

**The cost.** None.
