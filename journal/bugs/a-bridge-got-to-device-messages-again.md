# A bridge got to-device messages again

**Found by** a tester.

**How it showed.** 250 messages waited for a bridge's device, and the bridge had had them all. When the device synced, the bridge was sent 200 more, under new transaction IDs.

**The cause.** A sync takes 100, and moves the rest to a later position. The bridge's feed read by that position.

**The fix.** A postponed message keeps the position that it first had, and feeds read by that.

**The test.** `a_bridge_is_sent_a_devices_messages_once_though_the_device_syncs_them_a_page_at_a_time`.

**The cost.** One more column, which is null for all but one message in a hundred of a long inbox.
