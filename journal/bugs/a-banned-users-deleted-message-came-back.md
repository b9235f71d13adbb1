# A banned user's deleted message came back

**How it showed.** A user redacted their own message on a branch beside their ban, and we joined later. The text was hidden under partial state, and could be read once the state was full.

**The cause.** The [rule against backdated messages](a-banned-user-wrote-history-under-partial-state.md) hid redactions too, and a hidden redaction does not apply.

**The fix.** That rule leaves redactions alone. One that uses a moderator's power is still weighed against the power levels in force.

**The test.** `what_a_banned_user_has_deleted_beside_their_ban_stays_deleted`.

**The cost.** A banned user can backdate redactions, as they could before that rule. With a moderator's power that was [a hole](a-banned-moderator-redacted-on-old-parents.md).
