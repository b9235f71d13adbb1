# A repeated push was answered from memory

**How it showed.** A message that was sent just as a Synapse's first user joined never arrived there, until a later one led to it.

**The cause.** Synapse acknowledges and drops the events of a room that it is still joining. Repair saw that and pushed them again.
But a transaction's ID was a hash of its events alone, so Synapse answered from its cache, and repair took that for done.

**The fix.** The ID also covers a random nonce. Only the repeat of a request that has failed keeps it.

**The test.** `a_greeting_that_synapse_dropped_while_it_was_joining_is_pushed_again`, against real Synapse.

**The cost.** What is sent again after a restart has a new ID, so the peer looks at its events again. They have IDs of their own.
