# After the power levels were redacted, servers disagreed for good

**How it showed.** In a room of version 10, a member's invite counted on a server that joined after the redaction, and not on one that had been there.

**The cause.** Redaction strips `invite`, which then is 0. The later server had only that form, and the earlier one went by what was sent.

**The fix.** While a redaction of power levels is in force, an event passes if either form allows it, and the log is authorized again from those levels (`agenda/redacted_levels.rs`).
We did not go by the redacted form alone: a later change that keeps `invite` can fail against it, so one redaction could have rejected all that the room had built since.

**Tests.** `what_redacted_power_levels_allow_counts_whichever_comes_first`.

**The cost.** One re-authorization for each such redaction. An invite that was rejected before it counts afterwards, as it does for any later server.
