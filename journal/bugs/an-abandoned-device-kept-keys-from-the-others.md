# An abandoned device kept a stranger's message from the other devices

**How it showed.** Once a stranger's quota on one device was full, every EDU that named that device was refused for all devices.

**Cause.** An EDU is taken whole or not at all, and the quota is freed only by a sync.

**Fix.** An EDU that some device has room for is taken. What it adds to the full ones is charged to a slow rate.

**Test.** `an_abandoned_device_keeps_no_strangers_message_from_the_other_devices`,
`a_device_that_syncs_lets_a_stranger_add_only_a_little_to_one_that_does_not`.

**Cost.** Strangers together can add about 8 MiB a day to abandoned devices. If they use that up, honest ones are refused again.
