# A join that was set aside counted as confirmed

**How it showed.** In the simulator a user joined a closed room by an invite whose sender had been banned on another branch. Every other server
[set the join aside](../which-heads-count.md). Her own server was shown the ban, merged it with her join, and left her joined for good, alone.

**The cause.** A server never sets its own join aside, and in resolution the join passed by the invite that it cites. Asked whether they had the join, the witnesses refused
a template for her, but did tell the state there. That was taken for a confirmation.

**The fix.** A member may join again. So under full state, a server that refuses a template to a user whom we count in denies the join. If all deny it
for `federation.rejoin_after_s`, she leaves, as before.

**The test.** `a_user_whose_join_everybody_else_has_set_aside_does_not_stay_joined_at_home`.

**Not under every join rule.** Under `private`, or a rule that the room version does not know, a member is refused a template too. At first the fix made a newcomer leave a room that took such a rule. There a refusal
now shows nothing (`a_user_stays_in_a_room_that_turns_private_while_their_join_is_watched`), unless that server [says that we are out](a-confirmed-join-was-set-aside-unnoticed.md).

**The cost.** A join that loses for longer than that, while it still counts here, does not come back by itself when it wins again.
