# An upgrade copied push rules by their names

**Found by** a model testing clients.

**How it showed.** Bob had muted a room by an override whose ID was not the room's. Its successor notified him.

**The cause.** Only the rules that were named after the old room were copied.

**The fix.** Every override or underride with a condition on the old room's ID is. The copy's name has the new room's ID.

**The test.** `every_push_rule_with_a_condition_on_the_room_follows_whatever_its_name`.
