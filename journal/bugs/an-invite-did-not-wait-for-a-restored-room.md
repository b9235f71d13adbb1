# An invite did not wait for a restored room

**Found by** a model testing the core.

**How it showed.** While a room caught up, an invite for another server's user got 503 at once. Other sends waited.

**The cause.** Such an invite is signed on a path of its own, which lacked the wait.

**The fix.** It waits like the others.

**The test.** `an_invite_to_another_server_waits_for_the_room_to_catch_up`.
