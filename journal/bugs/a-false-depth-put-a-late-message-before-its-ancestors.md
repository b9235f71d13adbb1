# A false depth put a late message before its ancestors

**How it showed.** A member's messages of depth 0 came before their ancestors in `/messages`, on every scroll, if both had come late.

**The cause.** A parent was moved only if its *anchor* was later than its child's. Rows with the same anchor were sorted by the depths that they claim.

**The fix.** A parent must come before its child's whole place. A moved row has a *rank* within its anchor, which starts from its depth, is raised to follow its parents there,
and is lowered to precede its child. Rows only ever move back, as before.

**The tests.** `a_late_message_with_a_false_depth_comes_after_its_late_parent` and `late_events_find_their_places_whatever_their_depths`.

**The cost.** A move looks up its parents' places. The table of moves is copied once, for a wider key, and two of a room's fields have new names. Rows that an earlier build has misplaced stay where they are.
