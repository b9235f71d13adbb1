# A large EDU of room keys was acknowledged and dropped

**How it showed.** Synapse 1.150 puts all of one request's messages for a server into one EDU. With 250 devices here, none of them got the
room key.

**Cause.** An EDU of over 256 KiB counted as invalid, because handlers made trees of their content. So did one that came to over 8 MiB once
it was copied for each device, or had a message of over 64 KiB.

**Fix.** To-device messages and changes of device lists are taken at any size that fits a transaction. They are read as text, field by
field, and a message for all of a user's devices is stored once. A sync takes no further message once it has 2 MiB. Typing, receipts and
presence of over 256 KiB are still passed over, now with a warning.

**Test.** `an_edu_of_any_size_is_delivered`

**Cost.** A new table, `to_device_bodies`.
