# A banned user's message cut off a side branch

**How it showed.** A partition healed just after our join. On its other side the founder had spoken, and then a user who had since been banned. The founder's message was never fetched.

**The cause.** An outsider's soft-failed event [does not lead backfill to its parents](backdated-events-were-shown-as-a-backlog.md). That held even when the room had built on it.

**The fix.** It leads there once an event that counts follows it, whichever of the two comes first.

**Test.** `a_banned_users_message_does_not_cut_off_the_branch_behind_it`.

**The cost.** A member who cites a kicked or banned user's backdated chain has it shown as history, [unless its event knows of the removal](../which-old-events-are-history.md).
