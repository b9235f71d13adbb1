# A deep invite hid a ban

**How it showed.** A member without power sent us an invite of a great depth for a user who was joined. When that user was banned, they were shown the invite instead.

**The cause.** An invite that [overtakes a ban and its end](an-invite-that-overtook-a-kick-was-lost.md) cannot cite the ban, so depth decided, and depth is only a claim.

**The fix.** Depth counts only for an invite from a server with a moderator. Any other must cite the event that it is to replace.

**The test.** `a_deep_invite_hides_neither_a_leave_of_the_users_own_nor_a_ban`.

**The cost.** An ordinary member's invite that overtakes both a ban and the unban must be sent again, unless the unban reaches us.
