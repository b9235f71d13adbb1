# Peers went on encrypting for a lost device

**How it showed.** A user added a device, and their server then started on a copy from before that. No event and no token was from the lost time, so nothing was announced,
and other servers' clients sent that device room keys for good.

**Cause.** We dropped a message for a device that does not exist, and told nobody.

**Fix.** A server that shares a room with us and writes to such a device is sent an update that deletes it. That has no `prev_id`, so the server fetches the whole list.
It is not taken as a sign of a loss, since a message also crosses an ordinary logout.

**Test.** `without_any_sign_a_peer_drops_a_lost_device_as_soon_as_it_writes_to_it`.

**Cost.** At most one waiting EDU for each such server and user, which counts against the sender's rate. Until it writes, a peer still lists the device. Only announcing every list
after every start would cure that, at [a cost](../device-lists.md) that every upgrade would pay.
