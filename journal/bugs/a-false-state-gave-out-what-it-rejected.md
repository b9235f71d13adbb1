# A false state gave out a message that it rejected (fixed in part)

**Found by** the simulator (seed 211, in 2 of 8 schedules).

**How it showed.** A resident left members out of the state at a newcomer's join. By that state the newcomer rejected a change of the power levels, and so a later ban and the message after it.
The banned server asked for the message and got it whole, 17 s before a witness corrected the state.

**The cause.** Until the witnesses are heard, a full state counts as provisional. A message that partial state rejects was withheld, since the same may have befallen what closes it. One that such a full state rejects was not.

**The fix.** It is withheld too, unless our own user sent it. A peer that asks for it by its ID has the witnesses asked at once.

**What is left.** If the false state rejects the ban but accepts the message, the banned server still gets it in an open room. Rejected removals are remembered only under partial state.

**The tests.** `a_message_that_one_peers_state_rejects_is_withheld_until_a_witness_is_heard`. `a_ban_that_one_peers_state_rejects_closes_the_messages_that_it_accepts` is expected to fail.
