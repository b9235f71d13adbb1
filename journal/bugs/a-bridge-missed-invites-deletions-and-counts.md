# A bridge missed invites, deletions and counts of keys

- **Found by** a model reading the documented limits.
- **How it showed.** A bridge got only 100 of the invites in a room's state, no redaction of an event that was withdrawn and only later rejected, and no count of the keys that were claimed before a restart.
- **Cause.** The invites had to fit in one step. A verdict on a hidden event left no notice. After a restart, only devices with waiting messages were looked at.
- **Fix.** A step can end among the invites. The verdict withdraws the event again. A restart also looks at the devices whose keys have been claimed.
- **Test.** `it_gets_every_invite_to_a_room_that_this_server_has_joined_meanwhile`, `an_event_that_is_set_aside_and_then_rejected_is_withdrawn_again_for_bridges`, `it_is_told_of_keys_that_were_claimed_before_a_restart`.
- **Cost.** Clients are told of such a withdrawal twice.
