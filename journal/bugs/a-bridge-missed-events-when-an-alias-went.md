# A bridge missed events if the alias went during an outage

**How it showed.** A bridge that followed a room by its alias was down while the room was upgraded, and never got its last messages.

**Cause.** Its interest was judged by the aliases of the moment at which it read.

**Fix.** The position at which an alias leaves a room is stored, and the bridge is sent the rows up to there and no further.

**Test.** `after_an_outage_it_is_sent_a_room_up_to_where_its_alias_went`.

**Cost.** A new table, with a row for each alias that a room has lost.
