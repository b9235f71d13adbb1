# A head that we held never counted

**How it showed.** In the simulator a server came back from a crash during its resync, and the room then fell silent. For an hour it compared heads with five peers, fetched
the same head each time, and stayed three events behind.

**The cause.** The head was a change of state that was stored already, outside the graph. A snapshot brings such events, and so does an event that cites one for auth. Repair saw it was stored and did not
pull. It did fetch it, but answers are sifted for what we hold, so the room was never given it.

**The fix.** A peer's head that is stored and not in the graph is taken as if that peer had pushed it.

**The test.** `a_head_that_we_hold_only_as_an_auth_event_comes_to_count_in_a_silent_room`.

**The cost.** One turn of the room's writer in each round that finds a head lacking.
