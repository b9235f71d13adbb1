# An expired backlog kept its sender's quota

**How it showed.** A peer pushed a backlog whose first parent and states had expired everywhere. The room went on from its newest event, and the rest stayed pending for good.

**The cause.** Only fetched events could leave memory while they waited.

**The fix.** When the pushed events that are overdue at a review weigh over 2,048, those that a bridge leads to are shelved as fetched ones are. They are stored, and a restart walks
back to them from the bridge. They have [a quota of their own](shelved-events-were-held-to-no-quota.md) there.

At first they were counted and not weighed, so that 170 large ones could fill the quota for good.

**Tests.** `a_backlog_of_few_but_large_events_gives_its_senders_quota_back`, `a_backlog_whose_states_have_expired_gives_its_senders_quota_back_and_is_not_forgotten`.

**The cost.** A smaller backlog keeps its place, which is a tenth of a member's quota or so. Each restart reads the shelved one again.
The events that are still asked about keep theirs too, so `a_backlog_whose_states_have_expired_gives_its_senders_quota_back` is still expected to fail.
Only a pending event is asked about. To shelve these too would end the search, and a server that came back with their state could no longer have a redaction in the backlog take effect.
