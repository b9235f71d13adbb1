# A withheld copy kept a newcomer unheard

**Found by** a model testing [the fix that caused it](a-newcomer-blanks-a-message-on-synapse.md).

**How it showed.** Synapse was cut off from the author of a message that a newcomer might not read. For as long as that lasted, it did not show the newcomer's first message.

**The cause.** Synapse drops what follows an event that it lacks. We withheld our stripped copy while the author answered us, which says nothing of its link to Synapse.

**The fix.** A copy is withheld from a peer for five minutes at most. A restart begins them anew.

**The test.** `each_peers_wait_for_each_whole_copy_ends_however_often_it_asks`.

**What is left.** If the newcomer goes on speaking meanwhile, Synapse takes the later messages across the hole, and the first misses its syncs.
`a_newcomers_first_message_reaches_a_synapse_that_missed_an_earlier_one` is expected to fail. A message that is blank for good is the greater harm.
