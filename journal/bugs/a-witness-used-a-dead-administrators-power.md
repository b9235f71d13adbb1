# A witness used a dead administrator's power

**How it showed.** The honest resident had no key for a dead server. Another witness invented one, and gave itself power 100 in that
server's name.

**The cause.** Only a witness that knew the server could contradict a key. Nobody compared the key with that server's events in our state.

**The fix.** A second-hand key verifies a new event only if it also verifies one of that server's member events in our state, or there are
none.

**The test.** `a_witness_cannot_use_a_dead_moderators_power_by_inventing_its_key`.

**The cost.** A dead server's new events are not taken if it changed its key after its last member event and only witnesses have the new
one. Under partial state they wait for the state at the join.
