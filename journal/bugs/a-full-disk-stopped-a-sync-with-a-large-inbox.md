# A full disk stopped the syncs of a device with a large inbox

**How it showed.** Every sync of a device for which over 32 MiB of to-device messages waited gave 507.

**Cause.** A token acknowledged all the messages up to its position, and moving the rest to a later one takes a commit.

**Fix.** When that commit fails, the token ends in `D` and the number of the first message that was left out, and acknowledges only those before it.
Numbers begin again once an inbox is empty, but such messages are after the token's position, so an old token cannot acknowledge them.

**Test.** `a_device_with_any_amount_of_messages_waiting_can_sync_on_a_full_disk`.

**Cost.** A further part in some tokens, which an earlier build would refuse.
