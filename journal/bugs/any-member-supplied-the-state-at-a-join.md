# Any member supplied the state at a join

**How it showed.** A plain resident took 20 s to list the state. A member that announced the extensions was asked instead, and its forged
power levels were shown as full state.

**The cause.** Any member's answer ended the resync, and its events were taken without proof.

**The fix.** A member brings only events that verify. The room then takes the first witness's list, and the member's only if all have failed
or been silent for two minutes.

**The test.** `a_members_list_does_not_make_the_room_full_while_a_witness_can_give_one`.

**The cost.** Behind a silent resident, with no other witness, the room stays partial for two minutes. With no witness at all, it stays so
while an event of the state cannot be verified.
