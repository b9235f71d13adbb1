# A key was retired before its last events

**Found by** a tester.

**How it showed.** A clock that was an hour ahead was put right, and the key was rotated. A member that had been off never showed the last message, and kept a banned user joined. The same befell a restricted join from a server whose clock was ahead, which we had signed too, and a bridge's event with a `ts` in the future.

**The cause.** The key was retired at the latest date that retention had noted, which says nothing of the dates in events. A lost key and a restore went the same way, or took the present date.

**The fix.** Whatever retires a key now asks `Store::signed_until`, which reads the dates of the stored events that bear our signature. Dates over a day ahead still do not count, so that nobody can keep a stolen key valid by having us sign one. We first meant to note the greatest date with each commit. That costs every send a statement, knows nothing of what earlier builds and Synapse have signed, and one date far ahead would hide all the others.

**The test.** `a_rotated_key_is_retired_after_the_latest_date_that_it_has_signed`, `a_lost_key_is_retired_after_the_latest_date_that_it_has_signed` and `a_key_is_retired_after_a_join_that_it_has_let_in_and_not_after_other_servers_events`.

**The cost.** A change of key reads every stored event, and so does each start until the date of the retirement has passed. Other starts and sends pay nothing. An event that is no longer stored, as in a purged room, is still covered only by retention's notes.
