# A late join was in no timeline and no gap

**Found by** a review, and shown by a tester.

**How it showed.** A user's messages were shown early, and her join and her new name then came late. `/messages` had them, and no sync was `limited`.

**The cause.** Each caller owed its own notice, and one left out changes of state, since the `state` section has those. It has only the last of each.

**The fix.** `append_row` owes the notice for each shown row that is not live. The timeline of that sync begins after such a change too.

**Test.** `a_late_change_of_state_comes_in_a_gap`.

**Cost.** More syncs are `limited`, still at most one in five seconds. Messages that precede the change in that same sync are then in its gap.
