# A message overtook its own parent, which we held

**How it showed.** Two messages of one sender came together. The second was shown, and the first went only into `/messages`.

**The cause.** There are two waits: 700 ms for a state, and 1.5 s for a missing event. When the second ended, it showed the message's pending ancestors first,
but not those that had begun the first.

**The fix.** Both now end in one function, which first shows every pending ancestor that has not been considered, and the sender's earlier pending messages.

**The tests.** `a_message_does_not_pass_its_parent_which_has_only_just_begun_to_wait_for_a_state` and `a_message_does_not_pass_its_senders_earlier_one_which_we_hold_beyond_a_gap`.

**The cost.** An index in memory, of about 70 bytes for each pending event.
