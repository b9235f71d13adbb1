# A bridge was sent messages from before an alias

**How it showed.** While a bridge was down, a private room had messages and then got an alias in the bridge's namespace. The bridge was sent those messages,
even if the alias had been deleted again.

**Cause.** We stored when an alias went, but not when it came.

**Fix.** Each span during which an alias led to a room is stored, and the bridge is sent the rows within those spans.

**Test.** `after_an_outage_it_is_sent_only_what_was_said_while_a_room_had_its_alias`.

**Cost.** `former_aliases` now has a row for each time that a room has lost an alias. An alias from before the upgrade counts from the room's beginning.
The aliases with which a room is created or upgraded count from its beginning. They are stored just after its first events, so a bridge that is not behind may miss those, as before.
