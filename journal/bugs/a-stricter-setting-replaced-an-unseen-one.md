# A stricter setting replaced one that the server had not seen

**Found by** a tester of [the wait for a backlog](../being-behind.md).

**How it showed.** The night had denied one server, and a moderator denied another while their own was still behind. Resolution kept one of the two ACLs, so a denial was lost everywhere.

**The cause.** A stricter setting does not wait, so that a raid can be stopped. But it is only stricter than the state that we have.

**The fix.** The room notes on disk from which row such a setting may lie. Once the backlog is in, it looks through the rows since for another server's change that has not seen ours.
Our user then signs the stricter of the two, or for an ACL the other's with what ours had added. That is left undone if anybody has changed the slot since, or the other was soft-failed and is still not allowed.

A tester then broke the first merge in three ways. It dropped our narrower allow list if the night had changed that list too. It took a second change after a deliberate reversal for an unseen one.
And it passed over a change whose moderator had left since. `crossed_allow_lists_are_merged_though_the_nights_moderator_has_left` and `a_setting_that_a_moderator_has_seen_and_reversed_is_not_signed_again` show those.

| also considered | why not |
|---|---|
| Make these settings wait too | A moderator could not close the room, or deny the witness that withholds the backlog. |
| Ask a witness for the slot first | No request gives one slot, and a plain server would have to list the whole state. |
| Date ours so that it loses | The night's denial would stand, and the morning's would be lost after a 200. |

**The tests.** `a_stricter_setting_behind_a_backlog_keeps_what_the_night_has_closed_even_across_a_restart` and `a_stricter_setting_behind_a_backlog_counts_though_the_nights_wins_in_resolution`.

**The cost.** Such a setting makes two more commits, and has the backlog's events read once more, off the writer. Each room reads one more field at a start. Until the backlog is in, only one of the two is in force.
