# Synapse's users kept encrypting for devices that were logged out

**Found by** a model testing clients and bridges.

**How it showed.** After `/logout/all`, a client on Synapse kept both devices and its room key.

**The cause.** Synapse fetches the whole list after a gap in the updates, and tells its clients only of the devices in it. It told them nothing of an empty one.

**The fix.** A member is never given an empty list of a user who has had devices. It gets one device without keys, as Synapse's own lists have, though the specification requires `keys`. Sending each deletion would not have been enough, since a restart or a lost disk has the list fetched too.

**The test.** `synapses_users_stop_encrypting_for_devices_that_were_logged_out`.
