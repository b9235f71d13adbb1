# A flood of joins made one long turn

**How it showed.** On a busy machine `members_who_keep_pushing_joins_on_one_parent_hold_up_nobody` failed now and then. It was always the first send after the flood began that took over a second.

**The cause.** A turn of the writer takes all that has been pushed, whatever the time, so that senders cannot outrun it. Here that was 400 joins, each a new head.
After each, all the heads were resolved again, and up to 128 heads each was also tested against the state of every other. A send waited for that turn and its own.

**The fix.** Once the heads are a crowd, a join that conflicts with nothing is simply put into the state. They are resolved at any other change of state, or when the turn ends. Whether a state has a head's server is looked up once for each server.

**What failed.** To let every change of state wait for the turn's end. A ban that crossed another change of its target's membership then did not hide their messages in that turn.

**The tests.** The same, unchanged, and `in_a_crowd_a_ban_counts_at_once_though_it_crosses_another_join_of_its_target`.

**The cost.** Among 128 heads or more, whatever else such a join's branch brings into the state comes only at the end of the turn, as with a message's.

**What is left.** Some hundreds of heads can be too costly for the writer, like a deep fork. Such a ban then counts only once they are [resolved in the background](../resolving-in-the-background.md).
