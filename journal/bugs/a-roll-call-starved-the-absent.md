# A roll call kept those who missed it from ever being asked, and had no bound across rooms

**How it showed.** One server answered every [roll call](silent-servers-were-waited-for-one-after-another.md), and denied the state or stalled. Most of the servers that missed the call were not asked in a day.
Each room called 128 or 256 servers at once, as fast as they answered, so 64 rooms could take all our sockets, and a resident could aim 50,000 names at a victim.
Behind so many silent names, a server that the user had named was called after an hour.

**The cause.** To choose a server that was present moved the usual turns to its place, and one that stalled was present again after its own timeout.

**The fix.** Those present are asked in the order of their answers, favourites first, and the usual turns stay where they are. After four timeouts in a row the next in turn was asked in any case, which was [not enough](searches-for-the-first-state-fell-into-step.md).
Witnesses are called first. All rooms together begin at most 100 calls a second.

**The tests.** `a_server_that_misses_the_roll_call_is_asked_while_a_present_one_denies_the_state_or_stalls`, `a_server_that_the_user_named_is_called_before_the_names_that_the_resident_lists`
and `the_roll_calls_of_all_rooms_together_make_a_hundred_requests_a_second`.

**The cost.** Calls take longer when more than about eight run at once, and a hostile resident's calls slow down those of other rooms.
