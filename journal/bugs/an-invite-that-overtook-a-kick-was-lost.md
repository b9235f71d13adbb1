# An invite that overtook a kick was lost

**How it showed.** A server's only user in a room was kicked and invited again. We signed the invite, and never showed it.

**The cause.** An invite goes straight to the user's server, while the kick waits in a queue. An invite cannot end a join, so it was
not written down, and the kick then found nothing. Likewise a late leave replaced the invite that followed it.

**The fix.** The latest open invite or knock is also kept beside the membership. When the room's state arrives at a leave that it
cites, it takes that leave's place in the same commit. So it does when a join ends by an event of less depth, since a server that is
out is not sent the unban that follows. That gives an outsider nothing: it could as well send its invite a moment later.

**The test.** `an_invite_that_overtakes_a_kick_or_a_ban_and_its_end_is_shown`.

**The cost.** A new table, with a second copy of each open invite.
