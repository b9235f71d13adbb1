# A backlog after a join cost a state for each event

**How it showed.** Peers still had a thousand events queued for a server that joined again. It stayed partial until it had fetched a whole list of state for each.

**The cause.** Each server pushes only its own events, so each lacks a parent. Every such event from before our join was added on an assumed state,
which had to be replaced by a true one.

**The fix.** While 16 states are being asked for, an event that lies more than ten generations below our join, and that nothing cites, is stored as history. That needs
no state. It would not have counted before it was cited, and it is added to the graph when it is. Events about our own users are added in any case.

**Test.** `a_backlog_that_is_pushed_after_a_join_costs_few_states_and_counts_once_it_is_cited`.

**The cost.** Those messages come on scrolling back, and not in a sync's timeline.
