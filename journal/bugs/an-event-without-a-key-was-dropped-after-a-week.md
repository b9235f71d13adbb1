# An event without a key was dropped after a week

**How it showed.** An acknowledged event that had waited a week for its key was deleted if its sender's quota was nearly full. The search for the content of
a redacted copy ended after a week in any case.

**The cause.** An event had to give up its place in the quota, or its sender would be refused for good, and to have no place was to be forgotten.

**The fix.** After a week it gives up its place and its task, and stays on disk. One task goes round all such events, at each start and then hourly. For content
the rounds slow down to one a day.

**Test.** `a_pushed_join_counts_though_its_key_takes_a_month_to_come`, `a_message_without_its_content_gets_it_after_a_month`.

**The cost.** A key that comes after a week is noticed within an hour, and not ten minutes. Each week a member can leave 500 more events on disk, and all
members 10,000. A hostile member's searches for content never end.

**What failed.** We made strangers' old events count against their quota in the same room. A hundred of them then had that room refuse all strangers' keyless events for good, however empty the disk,
and `events_without_a_key_count_towards_their_rooms_share_of_the_disk` failed. To keep the quota and still take new events, an acknowledged one would have to be dropped. So the room's share of the disk
remains their only bound, and `the_events_of_strangers_that_never_get_a_key_stay_within_their_quota` is expected to fail.
