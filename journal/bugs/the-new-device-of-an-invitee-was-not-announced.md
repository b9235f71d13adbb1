# The new device of an invitee was not announced

**Found by** a model testing clients and bridges.

**How it showed.** It could not decrypt.

**The cause.** Only joined rooms counted.

**The fix.** Invites count too, in rooms that we hold.

**The test.** `an_invitees_new_device_is_announced`.
