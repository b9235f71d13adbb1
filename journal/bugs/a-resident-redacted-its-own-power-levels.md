# A resident redacted its own power levels for a newcomer

**How it showed.** A resident answered a join with its own power levels stripped of `invite`. The other servers had them whole, and the newcomer never did. It could then
[reject a later change](redacted-power-levels-rejected-a-later-change.md) that they accept.

**The cause.** The content of a redacted setting was sought only if a third server had sent it. An author has no better copy to give, but the others may.

**The fix.** It is sought whoever sent it, also if we did and have since lost the disk. What was rejected is judged again when the whole event comes, as before.

**Tests.** `a_resident_cannot_leave_a_newcomer_with_its_own_power_levels_redacted`, `a_change_that_was_rejected_for_a_redacted_copy_counts_once_the_intact_one_has_come`.

**The cost.** A setting of the resident's that has truly been redacted is asked for during an hour after the join, as any other server's is.

**What is left.** Levels that have truly been redacted are served whole by nobody. And nothing seeks those that come redacted in an auth chain or in a later state.
