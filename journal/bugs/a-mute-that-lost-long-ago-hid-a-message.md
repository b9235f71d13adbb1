# A mute that had lost long ago hid a message

**Found by** a model that read the code.

**How it showed.** A message crossed a mute that lost in resolution. It stayed hidden if the power levels changed 32 times before its sender was let in.

**The cause.** The levels were followed back through 32 changes, and an older mute was taken to have stood. The same bound held for the member events since one of our users' exits.

**The fix.** Both are followed back as far as the event in question.

**The test.** `a_message_is_shown_though_its_senders_mute_lost_many_changes_of_levels_ago`.
