# A banned moderator redacted other people's messages on old parents

**How it showed.** A moderator was banned before our join. While our state was partial she pushed redactions on parents from before the ban, and they applied for good.

**The cause.** Redactions had been [exempted](a-banned-users-deleted-message-came-back.md) from the rule against backdated events, and were weighed only against the power levels. A ban does not lower its user's level.

**The fix.** A redaction that is [held back](../which-old-events-are-history.md) stays shown, but applies only to events from its sender's own server (`redactions.rs`).

**The test.** `a_banned_moderator_redacts_only_her_own_messages_on_old_parents`.

**The cost.** One more look-up for each message that a moderator has redacted. What she truly redacted beside her ban comes back, if nobody built on the redaction.
