# Redacted power levels rejected a change that the room had accepted

**How it showed.** A moderator changed the levels and left `invite` at 100, above their own. A server that was given the earlier levels only in redacted form rejected the change, and all that rested on it.

**The cause.** Redaction strips `notifications`, and before version 11 `invite`. The change then seems to add a level above its sender's.

**The fix.** The content hash survives redaction. Before such a change is rejected, its own fields are put into the redacted levels, also with `invite` or `notifications` absent or at 0, 50 or 100.
If the hash then fits, we have that event as it was sent, and the rules are run on it (`wade-graph/src/auth/stripped_levels.rs`). Nothing is stored or shown.
To overlook the stripped fields would have been simpler, but would let a moderator raise `invite` on Wade alone.

**Tests.** `a_change_that_keeps_a_level_above_its_sender_counts_whichever_levels_are_redacted`, `a_change_that_raises_or_removes_a_level_above_its_sender_fails_whichever_levels_are_redacted`.

**What the first fix broke.** A moderator could hash levels with `invite` at 100, send only their redacted form, which is allowed, and then "keep" that value, on Wade alone.
So the stripped levels count only if their sender had the rank to set them (`a_change_fails_that_keeps_a_level_which_a_moderator_has_only_hashed`).
A moderator who truly kept them looks the same within one event's auth events.

**The cost.** One hash for a change of the levels that fails, and up to eleven more if it or the earlier ones are redacted. We now agree with the servers that had the event as it was sent, and so no longer with a Synapse that has only the redacted form.

**What cannot be fixed.** If the change also replaces a stripped value that cannot be guessed, only its hash is left. The levels may then have had any `invite`, and the change is valid under one and not under another.
In both cases [a witness now decides](../stripped-levels.md).

**The change itself is redacted.** It then seems to remove those fields. With honest servers only, new servers' joins failed with 502 for good, and a member that had only the copy split from the room.
The same cure works, with the fields of the earlier levels. We first took it out again, since Synapse rejects such a copy and 4 seeds of `verdicts_and_states_are_those_of_synapse` and its twin failed.
But ruling 2 is about verdicts on the same event, and Synapse accepts the one that the hash proves. So in just those cases the comparison now has Synapse judge the event as it was sent.

What follows such a change goes by its redacted form, in which anybody may invite. On Synapse a moderator gets that by sending the whole event and redacting it. So the copy counts only if its sender may send redactions
(`a_redacted_copy_of_levels_fails_if_its_sender_could_not_have_redacted_them`). If they may not, and somebody else has redacted it, it is still rejected.
To store the event as it was sent would be worse: a newcomer lacks the redaction, and would reject all that only the redacted form allows.

**What is left.** A moderator keeps `invite` at 100 while the founder lowers it on a fork. When the two are merged, her change raises it as it was sent, and loses. Its redacted copy only removes it, and wins.
Before, a server with the copy agreed here by chance, as it rejected every such change. To judge the copy by a guess where it passes as it is would reject what Synapse accepts, and fail for an unusual value.
`a_change_that_crosses_a_lowering_of_invite_fares_alike_whole_and_redacted` is expected to fail.
