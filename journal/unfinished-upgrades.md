# An upgrade that is cut short gives its new room up

**The problem.** An upgrade makes the new room, copies the bans, and then sends the tombstone. A server that was killed among 8,000 bans left its admin in a public room of the same name
without them. The repeat knew a new room only by the tombstone, so it made another. Any failed copy did the same without a crash.

| option | |
|---|---|
| All copies in the creation's one commit | The creation holds the lock that every new room and first join needs, so thousands of signatures would stall joins. A crash before the tombstone still leaves a second room. Not built. |
| Find the room by its `predecessor`, and go on with it | A room that the user made by hand with that predecessor looks the same. And the old room may have changed: going on must also undo lifted bans, and cannot change the version or the creator. Not built. |
| **Note the room with its creation, and give it up unless the tombstone names it** | One table. The same function runs after each attempt, before each attempt, and at the start. |

The user leaves and forgets the room. It has had no other member, so nobody can enter it again. Its events stay on disk until an admin purges it.

**Copies near the size limit.** Our own events left 512 bytes free, for a second signature and for what Synapse adds. So an ACL of 64,700 bytes that Synapse had signed could not be copied.
Only an invite or a join gets a second signature, so other state now leaves the 77 bytes that Synapse needs. A copy can still be longer than its original, by its sender's name.
A ban then goes without its reason. For anything else the upgrade fails and says why: leaving out an ACL or a topic silently would be worse.

**Stands.**
