# Two servers that had put each other out never agreed again

**How it showed.** Bob closed the room while Ada, who outranks him, joined through a resident that then died, and banned him. Each server set the other's events aside for good.

**The cause.** The [test for outsiders](../which-heads-count.md) treated both sides alike, so neither gave way.

**The fix.** A server is not outside if it has a moderator who has neither left nor been removed, and who is not below whoever set the join rule. Bob's server then counts Ada's
events, and his own closing is set aside on both.

**Tests.** `servers_agree_after_each_has_put_the_other_out_during_a_partition`, `a_moderator_who_has_never_joined_cannot_get_past_a_closing_by_a_higher_one`.

**The cost.** Such a moderator can enter a closed room by parents from when it was public, which Synapse would soft-fail. If Ada had left the room before, the two still differ:
to let her in would let in any departed admin.
