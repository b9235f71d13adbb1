# A full state opened what a partial one had closed

**How it showed.** In the simulator, with `--strict`, a newcomer gave a banned server a later message of shared history, a moment before its own state became full.

**The cause.** While our state is partial, a message is withheld from a server that seems out in the state before it. But that was asked only of a partial state. Once the state before the message was full,
because a peer had supplied it or re-authorization had passed it, the server's place in our partial state decided, and that lacked the ban.

**The fix.** Such a message is withheld until our own state is full (`awaits_full_state_for`). It is not redacted, since the server may have come back.
A page of `/backfill` that would have it is refused until then, or the asker would take the message for lost.
So is one with a message that our partial state cannot decide on, as where history is not shared and the asker's members are omitted (`no_page_of_history_passes_over_a_message_that_only_full_state_can_decide_on`).
A scroll that no other server helps then waits for our resync, for up to two minutes.

**The test.** `shared_history_closes_to_a_server_that_seems_out_though_the_messages_full_state_is_known`.

**The cost.** A server that has truly come back must get those messages from another peer, or from us later.
