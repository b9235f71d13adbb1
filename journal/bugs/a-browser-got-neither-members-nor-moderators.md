# A browser got neither a room's members nor its moderators

**Found by** a tester.

**How it showed.** A browser was refused the list of members, and its syncs had no moderators either. The room was over the bound only with its bans, or had grown past it since the first sync.

**The cause.** The refusal counts all who would be listed, and the sync counted only the joined and invited. It also looked only when a setting had changed.

**The fix.** The sync counts every member event, and also looks when the state has changed.

**The test.** `a_lazy_client_is_given_the_silent_moderators_of_a_crowd_and_of_no_smaller_room`, which has a further step.

**Cost.** A lazy sync in which a room's state has changed reads one or two tallies of the trie.
