# Another user's resident silenced everybody on our server

**How it showed.** While a room's state was partial, a second user joined through a stranger, whose template named an invented parent. From then on
the first user's messages got IDs and reached nobody.

**The cause.** So that it [waits for nothing](joins-waited-for-locks-and-timeouts.md), such a join became a head without its ancestors, on the word of
any resident. All our events followed it, and nobody could tell the state before it.

**The fix.** Only the resident of our first join, and the other servers that its user named, are taken at their word. Through any other the join waits
for its ancestors, as every event does.

**The test.** `another_users_resident_cannot_hang_our_messages_on_an_invented_parent`.

**The cost.** That wait, of 30 s at most, where the ancestors are slow to come. A server that the first user named can still do this, as it could have
by being the first resident.
