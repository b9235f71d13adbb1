# A kicked user's later topic outlasted the kick

**How it showed.** In the simulator (500641 at `e817ffb6`) a user set the topic three seconds after a kick that had not reached their server. The kick's parent was then lost with a disk.
Every server ended with that topic, which resolution would have dropped.

**The cause.** The user's server was refused the state before the kick, and [took its own](a-ban-whose-parent-we-missed-never-counted.md) for that. So the kick seemed to follow the topic.
Nobody else knew that state, and all took this server's word for it.

**The fix.** The guess leaves out those changes by the kick's target that are neither shallower nor earlier than the kick. Resolution then weighs them against it. Other users' changes need no such care,
since the kick takes no right from them. A change also stays [unless the kick was allowed just before it](a-new-moderator-undid-older-changes.md), so whoever backdates a kick could do the same on old parents.

**The test.** `a_kick_whose_parent_we_are_refused_undoes_only_what_its_target_has_changed_since`.

**The cost.** Up to 256 events are read for such a kick.

**What is left.** It is still a guess. A change that crossed the kick stays if it is shallower or earlier, or more than 256 events back. Nothing that survives tells the first two from an ancestor of the kick.
