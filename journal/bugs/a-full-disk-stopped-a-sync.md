# A full disk stopped a device's syncs

**How it showed.** Every sync of a device with over 100 to-device messages gave 507.

**The cause.** The messages that do not fit in one sync are moved to a later position, which takes a commit.

**The fix.** If the disk is too full for that, the sync has them all, up to 32 MiB. With more it [went on failing](a-full-disk-stopped-a-sync-with-a-large-inbox.md).

**The test.** `a_device_with_many_messages_waiting_can_sync_on_a_full_disk`.

**The cost.** Such a sync is large.
