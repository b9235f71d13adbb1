# A newcomer's invite that overtook a kick was lost

**How it showed.** Our only user in a room was kicked, and invited again by a server whose join we had yet to hear of. The invite was
never shown. And a member's invite of a great depth was shown in place of the user's own next leave.

**The cause.** An outsider's invite for a joined user was left for the room to bring, which it does not once we are out. And
[an early invite](an-invite-that-overtook-a-kick-was-lost.md) took the place of any exit of less depth.

**The fix.** An outsider's invite is kept beside the join too, and takes the place only of an exit that it cites. Depth never counts
against the user's own leave.

**The tests.** `an_invite_that_overtakes_a_kick_and_its_own_senders_join_is_shown` and
`a_deep_invite_hides_neither_a_leave_of_the_users_own_nor_a_ban`.
