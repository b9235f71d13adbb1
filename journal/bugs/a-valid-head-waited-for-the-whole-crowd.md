# A valid head waited for the whole crowd to be merged away

**How it showed.** Two servers were given 1,030 joins on one parent, in opposite orders. Each took in 1,024, and they still differed after a merge had made room for the rest.

**The cause.** An event that waited because there were 1,024 heads was looked at again only below 128, like one that the current state would hide. That takes 47 merges, which in a silent room is hours.

**The fix.** Each event waits for the bound that held it up.

**The test.** `what_has_waited_counts_as_soon_as_a_merge_has_made_room_for_it`.

**The cost.** While such events wait, the heads stay near 1,024, where they used to fall to 128. Each resolution of them costs more.

## What cannot be fixed

Until there is room, the order of arrival decides which 1,024 count. There are three other ways, and each is worse.

- **Count them all.** A member can sign any number. After 20,000, [each send took 0.76 s](../merging-deep-forks.md), and the memory grows with their square.
- **Choose 1,024 by a function of the events.** Of 1,025 joins on one parent it must leave one out. If that one came first it has counted, and is undone with its whole branch. Nothing in the events tells an honest
  head from a made-up one: IDs can be searched for, depths and times are claims, and names are free. So any member could put out the newcomers, or keep displacing heads for ever.
- **Refuse the rest.** The servers would then differ in their events too, and a whole transaction of an honest server would be held up.

So the heads are merged at once, and the state is [flagged until then](../merging-forks.md#a-crowd-of-heads).
