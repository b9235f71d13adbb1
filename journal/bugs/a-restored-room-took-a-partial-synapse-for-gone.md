# A restored room took a Synapse with partial state for gone

**Found by** a tester.

**How it showed.** The room signed without its last message, which that peer had.

**The cause.** Synapse answers `make_join` with 404 while its state is partial, as it does if it is not in the room.

**The fix.** Its words tell the two apart, and the first now means to ask again. If Synapse rewords it, the room waits six minutes as before.

**The test.** `a_restored_room_does_not_take_a_synapse_with_partial_state_for_gone`.

**The cost.** None that shows.
