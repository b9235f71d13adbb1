# A restored room did not ask a server that joined later

**Found by** a model testing the core.

**How it showed.** A Synapse joined a room after the backup. The restored server waited for a call that never came, and then signed a message on the state without that server. Its user never got the message.

**The cause.** Catching up asked only the servers in the backup's state.

**The fix.** It also asks those that the ledger has seen come since. If they are the room's only peers, it signs nothing until one answers or all deny the room. So a dead one now takes `wade sign-anyway`, like any last peer. Without the ledger the room can still only wait for a call.

**The test.** `a_server_that_joined_after_the_copy_is_asked_for_as_long_as_it_takes`, and the story `a_message_after_a_restore_reaches_a_synapse_that_joined_after_the_backup`.
