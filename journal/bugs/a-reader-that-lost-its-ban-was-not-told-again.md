# A reader that lost its ban was not told again

**How it showed.** A plain server lost its only user's ban with a disk. The user only read, and stayed joined at home.

**The cause.** Only an event or a request counted as a sign that a removed server does not know.

**The fix.** A receipt or typing counts too. A server that sends nothing at all cannot be seen to lack anything (limit 4).

**The test.** The story `a_plain_server_that_lost_a_ban_is_told_again`.

**The cost.** One more read for each such EDU from a user who is not in the room.
