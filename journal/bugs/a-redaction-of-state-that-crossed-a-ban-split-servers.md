# A redaction of state that crossed its sender's ban split servers

**Found by** a model fixing [the same for demotions](a-crossed-redaction-of-state-applied-on-some-servers.md).

**How it showed.** A moderator redacted a topic while another server banned or kicked them. Only the servers that got the removal first kept the text.

**The cause.** The redaction soft-failed where it came second, and stayed in force where it came first.

**The fix.** When a moderator is removed, and at the end of a resync, their redactions of state soft-fail if the removal surely does not descend from them (`removed_redactors.rs`).
They come back if it loses. In history that is fetched under full state, such a redaction has no moderator's power.

**The cost.** Whoever may remove a moderator can bring back the state that they redacted, by citing old parents. Each of those occasions reads all redactions since our join.

**What is left.** Servers differ while a gap hides the ancestry, and the test is made again when that is filled. They differ for good if it is lost (P8), or if the content was erased first.
To void the redaction whenever the way to it is unknown would make them agree, and show again what was redacted in good time. A plain server keeps one that came first.

**The tests.** `a_topics_redaction_that_crosses_its_senders_ban_has_one_outcome_in_either_order`, `a_newcomer_applies_no_redaction_of_state_that_has_crossed_its_senders_ban` and `a_topics_redaction_comes_back_if_the_ban_that_it_crossed_loses`.
