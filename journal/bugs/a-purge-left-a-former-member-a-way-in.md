# A purge left a former member a way into a private room

**How it showed.** A user had left and been invited back. After a purge and another user's join she could read what was said in the room.
Until the restart, any former member could also get the events of their time by ID.

**The cause.** The purge passed over memberships that came from outside the graph, so the mark of her departure stayed. It named rows
and state nodes, which were then the new room's. And `/event` asked only history visibility.

**The fix.** Every departure is cleared at the purge and again when the room is unlisted. A script of the schema clears those that earlier purges
left. A purged room shows no event unless anybody may read it.

**The test.** `a_former_member_who_was_invited_back_reads_nothing_after_a_purge`.

**The cost.** The script cannot tell a stale mark from a later one. Whoever had joined a purged room again and left it before the upgrade can no longer scroll through it.
