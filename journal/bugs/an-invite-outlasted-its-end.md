# An invite outlasted its end

**Found by** two models, testing the room engine and private rooms.

**How it showed.** An invite stayed in its user's syncs if a moderator other than the inviter ended it. So did an invite or a knock that was ended while a room that we had left was still resyncing.

**The cause.** From outside we believed only the inviter in person. And during a resync we left the event to the graph, though with no member we cannot fetch its ancestors.

**The fix.** The end is taken from outside whenever none of our users is joined. We believe the inviter's server, which could sign as the inviter anyway: any of its users, and any end that it pushes.
The inviter's server passes on an end that a third server made, once that is in its state. Believing every server that knows the invite's ID would have let a powerless member hide invites.

**What is left.** A plain inviter passes nothing on, so there a third server's moderator still cannot end the invite.

**The test.** `a_moderator_of_any_server_ends_an_invite`, `another_moderator_can_end_an_invite`, `an_invite_is_withdrawn_while_a_left_room_still_resyncs`.

**The cost.** The members get such an end twice.
