# A message stayed hidden by a leave that had lost

**How it showed.** In the simulator a user left and came back through a resident that had not heard of the leave. One server took both in together, and for a moment counted
her out. It soft-failed her next message, and never showed it.

**The cause.** When a user came to count as joined again, we looked only at the hidden messages that cited that join, or one that it replaced. Hers cited
a join on another branch. The one that won was an older change of her name, with a later date.

**The fix.** If a leave, kick or ban loses in resolution to a join, all that its target said since it came is looked at again.

**The test.** `a_message_is_shown_once_its_senders_leave_has_lost_though_to_another_join_than_it_cites`.

**The cost.** None. Whoever can make their leave lose could already have had their messages shown, by citing the join before it.
