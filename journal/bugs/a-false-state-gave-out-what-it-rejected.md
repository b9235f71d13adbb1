# A false state gave out a message that it rejected

**Found by** the simulator (seed 211, in 2 of 8 schedules).

**How it showed.** A resident left members out of the state at a newcomer's join. By that state the newcomer rejected a change of the power levels, and so a later ban and the message after it.
The banned server asked for the message and got it whole, 17 s before a witness corrected the state.

**The cause.** Until the witnesses are heard, a full state counts as provisional. A message that partial state rejects was withheld, since the same may have befallen what closes it. One that such a full state rejects was not.

**The fix.** It is withheld too, unless our own user sent it. A peer that asks for it by its ID has the witnesses asked at once.

**If the false state rejected the ban but accepted the message,** the banned server still got it in an open room, since rejected removals were remembered only under partial state. Now they are until the witnesses are heard.
So a removal that is rightly rejected, and that its own auth events allow, can keep us from passing messages on for that long: two minutes at most.

**The tests.** `a_message_that_one_peers_state_rejects_is_withheld_until_a_witness_is_heard`, `a_ban_that_one_peers_state_rejects_closes_the_messages_that_it_accepts` and `a_rejected_ban_closes_nothing_once_the_witnesses_are_heard`.
