# A keyless join was passed without a flag

**Found by** a storm in the lab, and then a tester with three servers.

**How it showed.** Twenty-five newcomers listed a superseded join for minutes, unflagged.

**Cause.** A user's own change whose key stalled was [passed after 20 s](../senders-that-stall.md), and only changes that use power were attested. A resident told that state to its newcomers as if it were sure of it.

**Fix.** Each keyless change that a member gives us is listed and flags the state. A resident says so with the state, and the newcomer stays flagged until the resident has the key and has been heard again.

**Test.** `a_state_that_goes_without_a_keyless_join_is_flagged_also_where_it_is_told`, `a_keyless_change_that_a_member_pushes_is_flagged_and_a_strangers_is_not`.

**Cost.** A dead server's last change of name keeps the flag up for good if no notary has its key. A flagged server asks for up to eight such events, and for its resident's heads, every 2 to 30 s.
