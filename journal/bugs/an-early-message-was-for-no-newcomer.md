# An early message was for no newcomer

**How it showed.** In `wild` (seed 9708), where history is for those who were invited, newcomers read nothing for 3 to 5 s while a server with needed keys was silent. Their servers had shown the messages early, but to nobody.

**The cause.** Such a message is [only for users whose join it is known to follow](../showing-messages-early.md), and we lost sight of the join in two ways. The search stopped at a parent
that was not stored because it lacked an auth event. And it kept the four ancestors that had reached us last, which just after a join are mostly beside that join.

**The fix.** The search goes on through a pending event, whose ID proves its parents, unless that is about one of our users or sets the history visibility. Ancestors whose state has our
users as they are now come first.

**The tests.** `a_message_behind_a_parent_that_lacks_an_auth_event_waits_for_a_witness`, `later_branches_that_lack_a_join_do_not_hide_that_a_message_follows_it` and the story
`a_newcomer_reads_without_a_silent_servers_key`.

At first the search only went round such an event, so a user read a message that followed their ban, though that was pending here. Now the parents of a message show nothing if the search meets one
(`a_message_without_a_state_is_kept_from_a_user_whose_ban_lacks_an_auth_event`). Its auth events still count.

**The cost.** Our users' entries are compared for up to 64 ancestors of an early message, where history is not shared. A message whose every way to the join leads through an event that we lack still waits.
