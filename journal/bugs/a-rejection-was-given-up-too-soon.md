# A rejection was given up too soon

**Found by** two models, one testing the room engine and one checking a record of clients' requests.

**How it showed.** A user declined an invite and got 200, and the room kept them invited for good. In one story the inviter's server was down and another member had yet to hear
of the invite. In the other the inviter had left.

**The cause.** The lagging member's 403 outweighed the inviter's silence, and counted as final. And a server that had never been in the room asked only the inviter's.

**The fix.** A refusal is final only if every server that we know of gives one, and never at the first try, which may overtake our answer to the invite.
The servers that the invite's preview or the room's ID names are asked too. If all of those have left, nobody can be told.

**The test.** `a_rejection_outlasts_a_member_that_has_yet_to_hear_of_the_invite`, `a_rejection_reaches_the_room_though_the_inviter_has_left`.

**The cost.** A rejection that is rightly refused is repeated hourly for a week if one of those servers is dead.
