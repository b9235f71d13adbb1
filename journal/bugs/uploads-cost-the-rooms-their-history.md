# Uploads cost the rooms their history

**How it showed.** Under a disk budget, a user's uploads, or messages that waited for an abandoned device, made old messages expire, down to half of the budget.
A user who made twenty rooms and filled them cut everybody else's rooms to a twenty-first.

**The cause.** Everything on the disk was counted against the only thing that can expire. And shares were by room, though rooms are free.

**The fix.** Messages expire only for the size of the tables that hold history. `media.total_quota_mib` sets a part of the budget aside for uploads, and refuses those beyond it.
Each of our users has an equal share, and a room keeps at least what fits in the share of one of its users.

**The tests.** `no_room_pays_for_uploads_or_for_messages_that_wait_for_a_device`, `uploads_keep_to_the_part_of_the_budget_that_is_set_aside_for_them`,
`another_users_flood_costs_no_more_in_many_rooms_than_in_one`.

**The cost.** Without the new setting, uploads come on top of the budget, and each start says so. It has no default, since any would make history expire at the upgrade.
Queues that outgrow a tenth of the budget come on top too. With the setting, uploads are saved one at a time.

## What cannot be fixed

Somebody who is in twenty of a user's rooms can fill them all, under as many names of users and servers as they like. What we then hold is what twenty busy rooms would have left.
A rule that spares the user's twenty-first room must do so there too, and then whichever room grew first keeps the disk, and the others have no history.
Only our own users can add rooms, so each keeps at least its equal part of their share. `a_flood_in_a_users_own_rooms_does_not_lower_the_share_of_their_others` is expected to fail.
