# A witness's 429 failed a referred join

**Found by** a tester.

**How it showed.** A join through a newcomer was referred to a Synapse, which asked us to wait half a second. The client got 404, which none repeats.

**The cause.** Any refusal by a witness was taken for a no, and the newcomer's own 404 was reported.

**The fix.** A 429 is passed on, and is then treated as it would be from the server that the link names.

**The test.** `a_witness_that_asks_a_referred_join_to_wait_has_not_refused_it`.

**Cost.** None.
