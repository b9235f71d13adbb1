# One failed look-up let a restored server sign too soon

**Who found it.** A tester's case, which broke in about a third of its runs on crowded cores.

**How it showed.** After `wade restore`, Alice's next message did not follow her last one, which one of twenty peers had. All twenty were up.

**The cause.** We played the case twelve at a time on two cores, with the debug log, and it broke once in 24. The peer had never been asked for that room's heads. The look-up of its name had timed out after 2 s,
and a question was repeated only after the peer's own 401, 429 or 5xx. The other nineteen had answered, so the room counted itself level with all and signed after 2.5 s, of the 10 s that each peer is promised.
A connection that broke had the same effect.

With that one name unanswered for 4.5 s, the case broke in two runs of three, and in none of three after the fix. The project's own story of this case passed, since its name server had been given a thread of its own so that look-ups would not time out.

**The fix.** A room that knows that it is behind also asks again, while the peer's time lasts, if our name server failed or a connection broke after it was made. Neither shows that the peer is down.
A closed port, a failed handshake and a name that does not exist still end the question at once. To repeat those too would hold up every restored room that has a dead server for 10 s.

**The tests.** `a_restored_server_asks_again_if_a_peers_connection_breaks` and `a_silent_name_server_does_not_show_that_a_host_is_gone`.

**The cost.** After a restore, a peer whose name server is dead, or which drops each connection, holds up sends for 10 s, once, as a silent peer does. Other starts are as before.
