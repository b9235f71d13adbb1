# A change of push rules gave devices different counts

**Found by** a model testing everyday chat.

**How it showed.** After an unmute, a running client had no unread messages and a first sync had five.

**The cause.** Counts go by the present rules, but a sync sent them only after an event or a receipt.

**The fix.** A change of push rules or of ignored users sends every joined room's counts, in both kinds of sync.

**The test.** `unmuting_leaves_all_devices_with_one_count`.
