# One Wade peer was asked in place of thousands

**How it showed.** In `late-surprise` two newcomers, both with partial state, asked each other for states up to 200 times a second for four minutes. Each refusal was a warning in the log.

**The cause.** Any one server may have the first state, so the longest pause between two attempts is shared among the room's servers. But Wade servers and plain ones are asked apart,
and the only Wade peer among 2,400 was asked every 50 ms about each of 90 events.

**The fix.** The pause is shared among the servers of that kind.

**The test.** `the_only_wade_server_among_thousands_is_not_asked_in_place_of_each`.

**The cost.** A Wade peer that gets the state first is noticed later: within 5 s while a plain server is being asked, and otherwise within two minutes, as in a small room.
