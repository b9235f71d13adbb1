# Under partial state, a fork in the levels brought back a banned member

**How it showed.** Seed 96000881 gave a newcomer's message to a server that had been banned before the newcomer joined. Two honest moderators are enough.

**The cause.** Version 12 replays the conflicted subgraph: every event on a path of auth events between two conflicted ones. An old topic cites its sender's join, and that cites the old levels.
So a fork in both the topic and the levels replays the join. Under full state the ban is unconflicted and is laid on top. Partial state omits it, so the join stayed, and its server became a destination.

**Options.**

| | |
|---|---|
| Leave member events that are shallower than our join out of the subgraph (a prototype) | The seed passes. But depth is a claim: a join that claims to be deep, and every event at the greatest depth, is replayed as before. So is one that comes by the auth difference. |
| **Replay as ever, and change only the slots that some state has** | The replay stays that of full state, and no depth is trusted. A join from after ours that had lost everywhere does not come back until the state is full. |

**The test.** `a_fork_of_two_moderators_does_not_bring_back_a_member_whose_ban_is_omitted`, with a true depth and a false one.
