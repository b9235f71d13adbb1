# Two members froze a room

**How it showed.** Each pushed one message and served 20,000 invented ancestors. From then on no gap closed, however short and honest, so
no change of state behind one counted.

**The cause.** Fetched events were never dropped, and the quota had only one reserve. Nor did anything end the wait for an ancestor that
was served and led nowhere.

**The fix.** The fetched events of whoever has most make way. A pushed event that has waited for eight minutes is taken with a peer's
state. See [the decision](../long-gaps.md).

**The test.** `members_whose_ancestors_never_end_and_cannot_be_shelved_keep_no_other_gap_open` and
`an_event_that_is_served_and_leads_nowhere_holds_up_its_descendants_for_two_reviews`.

**The cost.** An endless gap is now bounded by a rate and no longer by memory, so it takes more of the disk.
