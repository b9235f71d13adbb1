# A device's inbox evicted room keys

**How it showed.** Any user of a server could erase the keys that its other users had sent to a device, with 85 messages. A device that was
merely away lost 1,004 of 4,000.

**Cause.** An inbox kept only the last 4 MiB from each source, and a source was a whole server, or all strangers.

**Fix.** Nothing is evicted. Our users and members' users may each send 32 MiB a minute, and are refused beyond that. A stranger's user is
also refused while 4 MiB of their own wait for the device, and all strangers share 16 MiB there, of which half is kept for those who send
little. Since a backlog can now be long, a sync postpones one row and not all that remain.

**Test.** `a_device_that_is_away_loses_nothing_whoever_sends_how_much`,
`a_stranger_can_neither_speak_for_others_nor_push_their_messages_out`

**Cost.** An abandoned device's inbox grows until the device is deleted. A stranger with a user who is over the quota has that transaction
refused until the device syncs or the server joins one of our rooms.
