# A restore after `wade init` changed the key

**Found by** a model testing the operator's tools.

**How it showed.** After a second restore of that backup the server could not verify its own events.

**The cause.** The folder's secrets won, even unused ones.

**The fix.** `key-is-unused` names its key. Such a key and its registration token give way to a backup's or a database's. An old key that is copied over it no longer passes for unused.

**Test.** The story `a_restore_after_init_keeps_the_backups_key`.
