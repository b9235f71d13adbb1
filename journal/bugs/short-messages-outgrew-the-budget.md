# Short messages outgrew the disk budget

**How it showed.** Where the database took over twice the bytes of its events, the budget was not met, and the log said that no more messages may expire.
Our own users' reactions and short messages take two to four times their bytes, and those with long transaction IDs as much as their sender likes.

**The cause.** The rooms that can give something may keep half of the space. That half was taken of the disk's bytes and compared with the rooms' own.
And a room's bytes left out its clients' transactions and its relations, which were thus charged to every room.

**The fix.** The half is of the same bytes as the shares. A room's transactions and relations count among its bytes.
The rooms may always keep an eighth of the disk's bytes. Otherwise bytes that no room can free, if they alone were over the budget, would empty every room.

**The tests.** `the_budget_is_met_though_pages_and_indexes_take_more_than_the_events`, `a_room_pays_for_its_transaction_ids`, `no_room_is_emptied_for_bytes_that_no_room_can_free`.

**The cost.** Measuring a room reads two more tables. The slack in pages is still spread over all rooms. On SQLite an event of just over 2 kB takes a page of 4 kB,
so a room full of those can lower the others' shares by half at worst.
