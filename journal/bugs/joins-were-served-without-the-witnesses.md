# Joins were served without the honest witnesses

**Found by** a model reviewing the stated limits.

**How it showed.** We let in a user whose ban our resident had hidden, once one moderator's server had agreed with it.

**The cause.** A second witness ended the wait in an open room, and those two could call any room open.

**The fix.** An open room awaits every witness in it that answers the roll call. That costs our own join nothing. The first join through us waits for one list from each plain witness, and in a huge room is refused meanwhile, for two minutes at most.

**What is left.** Silence still ends the wait. We tried refusing new servers while a witness was unheard and our resident answered, but for our own users' invitees.
The simulator's seed 288, in which one server dies and nobody lies, then refused a latecomer who named only us, over seven minutes after that death. So we took it out again.

**The test.** `a_moderator_who_bears_out_the_resident_opens_no_room_while_an_honest_one_can_be_asked`. `a_user_whose_ban_the_resident_hid_is_let_in_if_nobody_else_answers` shows that limit.
