# A backlog that only a member gave made nothing wait

**Found by** a tester of [the wait for a backlog](../being-behind.md).

**How it showed.** The founder's server banned a user at night, and died. Ours came back, and a mere member was handing over the night. The state had no flag, and an upgrade left the ban behind.

**The cause.** Only a witness's heads made a backlog, so that no member could hold up changes.

**The fix.** After a start the members' heads stand in, until any witness names its own. They hold up changes for two minutes from the first, once for each start, and flag the state for as long as a witness's would.
If no other server has a moderator they do not count, since the night can then have had nothing that a change would undo.

To believe a member once it has given us a witness's event would also cover a partition. But in a busy room a member can always be the first to bring one, and could then hold up every change.

**The tests.** `an_upgrade_waits_for_a_members_backlog_while_no_witness_is_in_reach`, `after_a_start_a_members_heads_hold_up_changes_for_two_minutes_and_then_only_flag`
and `a_members_heads_hold_up_nothing_once_a_witness_has_named_its_own`.

**The cost.** While no witness is in reach, a member that names heads and withholds them can hold up changes for two minutes after each of our starts.
