# A to-device message came twice across an upgrade

**Found by** a model testing an earlier fix.

**How it showed.** A request that `5cb5c065` had taken was repeated after the upgrade, and delivered again.

**The cause.** The fix for reused device IDs changed the digests of all devices.

**The fix.** A device from before the upgrade keeps its way of making them.

**The test.** `what_an_older_build_left_unfinished_on_sqlite_is_finished`.
