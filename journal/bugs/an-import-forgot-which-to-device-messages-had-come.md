# An import forgot which to-device messages had come

**Found by** a model testing imports.

**How it showed.** A peer had missed Synapse's last answer. It sent its message again after the move, and the device got it twice.

**The cause.** Their IDs were not copied.

**The fix.** Each server's last thousand are.

**Tests.** `a_to_device_message_that_synapse_had_taken_is_known_when_it_is_repeated`.
