# A newcomer stayed flagged until its timer ran out

**Found by** a review of a full-size storm's logs.

**How it showed.** 39 of 50 newcomers kept the interim flag for two minutes after full state. Meanwhile they refused plain joiners, and every joiner if the room was not open.

**Cause.** The room awaits every witness, and plain ones were asked one at a time and 30 s apart. One that stalled kept those behind it from being heard before the timer, so a false state could also lose its flag unheard.

**Fix.** [The witnesses are heard side by side](../hearing-witnesses-side-by-side.md), and in a large room at once.

**Tests.** `a_witness_that_stalls_keeps_no_other_from_showing_a_hidden_ban`, `a_room_that_is_not_open_hears_six_plain_witnesses_once_each_and_before_its_timer`, and the machine's tests in `cross_check/tests/large_rooms.rs`.

**Cost.** Up to four lists in memory at a time, in place of one.
