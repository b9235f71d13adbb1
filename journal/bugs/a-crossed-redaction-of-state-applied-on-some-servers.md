# A redaction of state that crossed a demotion applied on some servers only

**Found by** a model reviewing the stated limits, and by the simulator once it compared content.

**How it showed.** A moderator redacted a topic while an admin on another server demoted them. The servers ended with the same state IDs, and only some had the topic's text.

**The cause.** Ruling 25 kept every redaction that had been applied under full state. A server that got the demotion first never applied it.

**The fix.** That holds only for messages. A redaction of a state event is void if the newest levels that do not descend from it forbid it, whichever came first (`timeline/redaction.rs`).
Clients are given the event again, and a server that has only a stripped copy seeks it whole. A re-authorization leaves such a redaction void, or redacted power levels would change form on every pass.

**The tests.** `a_topics_redaction_that_crosses_its_senders_demotion_has_one_outcome_in_either_order`, `levels_whose_redaction_a_demotion_has_voided_count_whole_until_that_demotion_loses`.

**The cost.** Whoever may demote a moderator can bring back the state that they redacted, by citing old parents.

**What is left.** Content that was erased from the disk before the demotion came stays erased. A difference from before this fix ends only when that part of the log is next authorized again.
