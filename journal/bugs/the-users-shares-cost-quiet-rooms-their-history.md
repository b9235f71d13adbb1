# The users' shares cost quiet rooms their history

**How it showed.** Under a disk budget, a server's only user had left a room of 6 MB, and filled another. The room that she had left lost its oldest messages, and the larger one none.
And when a budget was first set, or lowered, a room of half its user's share lost most of its history to another user's seven rooms.

**The cause.** The users' shares can take all the space, and a room with none of our users in it had no part in any.
The space to be shared was the rooms' bytes less the excess. But the excess counts indexes and the slack in pages, which a room's bytes do not, so a large one left nothing to share.

**The fix.** A room that all our users have left counts among the rooms of those who were in it. The rooms' bytes are scaled by the part of the disk that may stay.

**The tests.** `a_room_that_our_users_have_left_does_not_pay_for_a_larger_one`, `a_users_share_holds_though_pages_and_indexes_take_as_much_as_the_events`.
`the_largest_room_does_not_pay_for_a_user_who_fills_many` is the first to try the users' shares on a running server.

**The cost.** A room that all our users have left takes [up to half](leaving-flooded-rooms-did-not-help.md) of the share of each who has ever been in it, until it is purged.
