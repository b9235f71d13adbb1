# A backlog after a join cost a state for each event

**How it showed.** Peers still had a thousand events queued for a server that joined again. It stayed partial until it had fetched a whole list of state for each.

**The cause.** Each server pushes only its own events, so each lacks a parent. Every such event from before our join was added on an assumed state,
which had to be replaced by a true one.

**The fix.** While 16 states are being asked for, an event that lies more than ten generations below our join, and that nothing cites, is stored as history. That needs
no state. It would not have counted before it was cited, and it is added to the graph when it is. Events about our own users are added in any case.

**Test.** `a_backlog_that_is_pushed_after_a_join_costs_few_states_and_counts_once_it_is_cited`.

**The cost.** Those messages come on scrolling back, and not in a sync's timeline.

**What is left.** In `wild` (seed 9708) a server still asked for 56 states. Of those events 53 were ancestors of its join, and about 20 had parents that it asked about too.
The state could be derived there, but their parents have later rows, and re-authorization goes in the log's order. A correction of a parent's state would then not reach its child, and a wrong state
is worse than a slow one. So we did not build that. The states delay only full state, which stays within its ten minutes.
