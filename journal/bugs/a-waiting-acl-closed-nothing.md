# A waiting ACL closed nothing

**How it showed.** An ACL that denied a server was pending behind a missing event. That server was given every later message by `/event` and `/get_missing_events`.

**The cause.** The ancestors of a message without a state were searched for bans and history visibilities, and not for ACLs.

**The fix.** They are searched for those too, [however far back](a-ban-far-back-closed-nothing.md).
What an ACL says of a server is cached. At first each was read again for every message, and 28 large ones made a request for twenty messages cost 0.8 s of CPU.

**The tests.** `a_waiting_acl_closes_the_messages_behind_it_to_the_server_that_it_denies`, and the story `waiting-acls-are-not-read-again-for-each-message`.

**The cost.** While over 32 ACLs and stricter settings are waiting, a message that is far behind a gap is given to nobody.
