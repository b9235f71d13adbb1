# An old member was refused history while the witnesses were awaited

**How it showed.** In the scenario `wild`, a newcomer with full state would not serve a message of a side branch to a server that had always been in the room, until it gave up on a dead witness.

**The cause.** [Until the witnesses are heard](a-deceived-resident-let-a-banned-user-in.md), a message goes only to the servers that had a member in the state before it. Backfill often knows no such state, and then nobody qualified.

**The fix.** Without a state, a server qualifies if its join is older than the message, as where history is not shared.

**The test.** `history_without_a_state_is_given_to_an_old_member_while_the_witnesses_are_awaited`.

**The cost.** A few of that server's member events are read for each such message.
