# Owed messages expire though Synapse dropped them (open)

**Found by** a model testing retention. A Synapse that was away for longer than `messages_for` was owed 600 messages. About 450 ended without content on every server.

**The cause.** By reading, the sweeper erases all that a peer has answered with 200. Synapse has only staged those, and prunes a long queue.

**No fix was tried.**

**Test.** None.
