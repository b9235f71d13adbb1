# An invite made a member a witness

**How it showed.** A member without power invited a second user of ours, and kept the invite from the room. The user accepted, and so joined through that member.
It then vouched for a key that it had made up for an administrator's dead server, and signed itself power 100 in that name.

**The cause.** The resident of a later join became a witness if our state had any unproven event, so that it could strike out what a first resident had forged.
Most old rooms have such an event.

**The fix.** That rule is gone. To let such a resident only strike events out would still let any member lift a dead moderator's bans, or remove a dead founder's power levels.
And the rule seldom helped: a second user joins elsewhere than here only if an honest invite is slow, while a liar can arrange it at will.

**The test.** `a_member_gains_no_word_on_keys_by_having_a_second_user_join_through_it`.

**The cost.** A keyless event that our only witness slipped into the state stays after a later join through an honest member.
`a_later_resident_does_not_strike_out_a_keyless_event_of_our_only_witness` has the outcome.
