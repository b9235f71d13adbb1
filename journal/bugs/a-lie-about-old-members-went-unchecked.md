# A lie about the members beside our join went unchecked

**How it showed.** In a room of over 200 state entries, a peer could supply a state for an old message in which a banned user, or a server that had left, was still joined. No witness was asked, so the message was shown, or given to that server, for good.

**The cause.** Such a state was [checked only once news rested on it](../cross-checking-state.md#what-a-join-costs-to-check), and then only at a common descendant, where the lie had lost.

**The fix.** Its members are compared with those at our join. Nearly every such state in a busy room differs, so only these differences count: any, if history is not shared; and otherwise a join of the event's sender, of a user who is banned,
or on a server that has no member any more. Such a state is checked at once, and by itself (`decides_who_reads`).

**The tests.** `a_supplied_state_whose_members_decide_who_reads_a_message_is_checked`, `a_state_whose_members_decide_who_reads_gets_a_question_of_its_own`.

**The cost.** A whole list from each plain witness for each such state. In a large and busy room whose history is not shared, that is most of them.

**Since then.** A member's word [decides no reading, and a witness's replaces it](../told-states.md).
