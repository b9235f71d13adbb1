# Tests of delegates counted repair's pushes

**Found by** a model repeating a test on a core shared with 22 busy loops.

**How it showed.** `each_plain_peer_is_pushed_each_event_once_in_order_and_some_by_the_delegate` saw a message come two or three times, when it had taken 30 s to set up its room.

**Cause.** Repair begins to visit plain peers after 30 s. A puppet shows no heads, so each server pushes it its own, as to any peer that may not know of it. The test took those for repeats of delivery.

**Fix.** The seven tests of delegates that count pushes or name the pusher turn repair off on the hub and the delegate. Their assertions are the same, and repair can no longer make up for a lost event in them.

**Test.** The same one, on that shared core.
