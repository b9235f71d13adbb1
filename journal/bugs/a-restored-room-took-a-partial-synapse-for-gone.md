# A restored room took a partial Synapse for gone

**Found by** a tester.

**How it showed.** A room's only other server was a Synapse that had just joined, and that had our last message. After a restore the room signed again without that message.

**The cause.** We ask a plain server for its heads by `make_join`. While its state is partial, Synapse answers with the same 404 as for a room that it is not in.

**The fix.** A room that is catching up follows that 404 with `/event_auth` for the create event, which Synapse refuses with the error of partial state. That is no denial, so the room goes on waiting. After any other answer it asks for the heads again, since the state may just have turned full.

**The test.** `a_restored_room_waits_for_a_synapse_that_denies_the_room_while_its_state_is_partial`.

**The cost.** Two more small requests to such a peer, only after a loss. If its state never turns full, the room waits for `wade sign-anyway`, as for a peer that is down. That is no rare end: in the tester's story Synapse gave up its resync while we were down, and was still partial two minutes after our return. We found no request by which a partial Synapse names its heads.
