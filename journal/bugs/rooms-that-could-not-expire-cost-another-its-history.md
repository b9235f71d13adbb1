# Many rooms that could not expire cost another its history

**How it showed.** Twenty rooms in partial state lowered the equal share, and the one room that could give up rows was cut, though that
could not meet the budget.

**Cause.** Each of them counted for a share.

**Fix.** Rooms that can give nothing count with uploads: together they take at most half of the budget from the other rooms.

**Test.** `no_room_pays_for_many_that_cannot`.

**Cost.** The budget stays unmet in more cases. Rooms that can expire still share equally, however many one user makes.
