# Two outsiders pass for members

**How it showed.** A founder who had been banned put the members out of a closed room, with a join whose only parent was the create event. So did
the holder of a withdrawn e-mail invitation, with an invite on old parents in a member's name.

**The cause.** The authorization rules allow the creator's first join in every state. And an invite by way of an identity server bears no
signature of its sender's server, yet passed as coming from a server in the room.

**The fix.** Such a join fails against a state that has the creator out, in soft failure and in a replay. Only an event's author counts as its server.

**The tests.** `a_founder_who_has_left_changes_nothing_by_repeating_the_first_join`,
`a_founder_who_has_left_does_not_come_back_by_repeating_the_first_join`, and a story of `nobody_outside_the_room_changes_it`.

**The cost.** Synapse does not soft-fail that join. It counts here too once an event of Synapse's descends from it.
