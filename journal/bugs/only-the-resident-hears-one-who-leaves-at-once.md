# Only the resident heard one who left at once

**Found by** a model tracing the simulator's seeds.

**How it showed.** Our user spoke in a closed room, and left under partial state. Only the resident was given the message, and if that died, nobody.

**The cause.** [An attempted fix](a-newcomers-messages-went-to-all-who-were-listed.md) withheld messages until the witnesses were heard, and Synapse tells no state to a server that has left.

**The fix.** That attempt is undone.

**The tests.** `a_member_of_a_closed_room_is_given_what_our_user_said_before_leaving_under_partial_state`, and the story `a_newcomer_is_heard_though_its_resident_and_a_moderator_are_down`.
