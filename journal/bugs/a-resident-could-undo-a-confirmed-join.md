# A resident could undo a confirmed join

**How it showed.** Long after our join, its resident answered 403 to `make_join` and `/state_ids`. Our user left, though another server
in the room counted the join. If the resident then offered a template, we joined again and took its word for the state.

**The cause.** A join that is [put in doubt](a-ban-whose-parent-we-missed-never-counted.md) was treated as one that was never confirmed.
For that, servers that came later are not heard, since they may have come through us.

**The fix.** About a join that was confirmed once, later servers are heard too, and the doubt can end only in a leave, never in a new
join. The doubt is not stored: after a restart, repair raises it again.

**The tests.** `a_resident_cannot_make_our_user_leave_while_a_later_member_counts_the_join` and
`a_resident_cannot_make_us_join_again_once_our_join_is_confirmed`.

**The cost.** A later member that falsely confirms the join can hide a ban of which nobody has told us, as an earlier one could.
