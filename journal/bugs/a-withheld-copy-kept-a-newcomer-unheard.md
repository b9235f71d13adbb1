# A withheld copy kept a newcomer unheard

**Found by** a model testing [the fix that caused it](a-newcomer-blanks-a-message-on-synapse.md).

**How it showed.** Synapse was cut off from the author of a message that a newcomer might not read. For as long as that lasted, it did not show the newcomer's first message.

**The cause.** Synapse drops what follows an event that it lacks. We withheld our stripped copy while the author answered us, which says nothing of its link to Synapse.

**The fix.** A copy is withheld from a peer for five minutes at most. A restart begins them anew.

**The first message.** If the newcomer went on speaking meanwhile, Synapse took the later messages across the hole, and the first missed its syncs. It crosses only from the third event after the join.
So where history is hidden from us, two dummy events go ahead of our first. They are signed with it and not at the join, so that a user who never speaks costs the room nothing.
The five minutes stay, since a message whose content we still seek makes a hole that no dummy covers.

The tests are `two_dummy_events_go_ahead_of_a_newcomers_first_message_if_history_is_hidden_from_it` and, with Synapse, `a_newcomers_first_message_reaches_a_synapse_that_missed_an_earlier_one`.

The five minutes, and their test, have since [gone](synapse-was-given-a-blank-copy-after-five-minutes.md).
