# A device with an empty ID kept room keys from everybody else

**How it showed.** A member logged in with an empty device ID, and clients addressed it with the rest. A local sender got 400, and a peer's
EDU was acknowledged and dropped.

**Cause.** All the recipients were parsed into one typed map, which failed as a whole.

**Fix.** Recipients are read as strings, and one that cannot exist is passed over alone. A new device cannot be called `*` or have an empty
ID.

**Test.** `an_odd_recipient_keeps_a_message_from_no_other`
