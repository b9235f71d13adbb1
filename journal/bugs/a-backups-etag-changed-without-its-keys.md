# A key backup's etag changed without its keys

**Found by** a model testing clients and connectors.

**How it showed.** Uploading a key that the backup had, or deleting one that it lacked, gave a new `etag`.

**The cause.** Every write advanced it.

**The fix.** It advances only if a key is added, improved or removed.

**The test.** `a_backups_etag_changes_only_with_its_keys`.
