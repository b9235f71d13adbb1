# The context of a message from partial state had today's state

**Found by** a model testing clients.

**How it showed.** This story failed: Ada speaks during partial state. Afterwards `/context` of her message must have no later topic or member.

**The cause.** The log's state there stays partial, and the latest one stood in for it.

**The fix.** It has the settled state after the last event.

**The test.** `the_context_of_a_message_from_partial_state_has_the_state_of_its_time`.
