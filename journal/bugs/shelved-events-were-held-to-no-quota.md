# A member pushed events without end behind parents that never came

**How it showed.** A member pushed a chain that just fitted its quota, withheld the first parent, and had the last event bridged. Then it did so again, as often as it liked. All of it stayed on disk.

**The cause.** Such events are [shelved](an-expired-backlog-kept-its-senders-quota.md), which gave the quota back, and nothing else counted them.

**The fix.** The shelf has a quota for acknowledged events, as large as that for pending ones (`agenda/shelf_quota.rs`). It is saved, and is given back when an event gets a row or expires.
What does not fit stays pending, so its sender is refused once that quota is full too.

**Tests.** `what_a_member_pushes_behind_parents_that_never_come_stays_within_its_quota`, `shelved_events_give_their_share_back_once_they_are_in_the_graph`.

**The cost.** One more field of the room, which is empty in older databases, and is written whole at each commit that changes it. An honest server whose backlogs can never be added
gets one quota's worth back, and no more until they expire. Three hostile members can use up most of the room's total.

**What is left.** Ancestors that we fetch are held only to a rate, since a total would keep [a long gap](../long-gaps.md) from closing.
