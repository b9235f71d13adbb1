# A user whose ban was attested read and acted by other routes

**Found by** a tester.

**How it showed.** Bob's ban lacked its key, and kept him from the timeline. He was pushed every message, read each later topic, invited an account that then read everything, and was vouched for in a restricted room. A keyless closing let any of our users join.

**The cause.** Only `user_may_see` asked about attested changes, and only for messages. Push skipped it under shared history. Everything else read the bare membership.

**The fix.** He is held by [the gate](../one-gate.md).

**The tests.** `no_route_serves_a_user_whose_ban_is_attested`, `a_user_keeps_the_state_from_before_an_attested_ban_once_it_counts`, `an_attested_ban_keeps_out_whom_its_target_has_invited_since`, `nobody_walks_into_a_room_whose_closing_is_attested` and `nobody_is_vouched_for_by_a_room_from_which_their_ban_is_attested`.

**The cost.** A witness that forges a ban in a dead moderator's name now silences its target too, until a moderator undoes it.
