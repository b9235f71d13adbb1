# A storm's newcomers all waited for one plain witness

**Found by** a full-size `storm-among-the-slow`.

**How it showed.** The last thirty newcomers stayed partial for 40 to 110 s after they had stored the state. Most of the first ten waited for 3 to 6 s.

**Cause.** They lacked the states before a few events beside its join, which the Wade witnesses denied for as long as the stall lasted. Those were probably stalled servers' messages:
a newcomer verifies such a one with a witness's key, as history, and a resident cannot store it. So only a plain witness could tell those states, and every newcomer asked the most powerful.
Thirty newcomers and three lists of 9.5 MB each are 68 s of its uplink. The other live plain witnesses were asked for next to nothing.

We first read the logs as saying that the Wade witnesses were never asked. They were, by a request for several states, which was not logged. It now is, at the level `debug`.

**Fix.** During the resync of a room with over a hundred servers, the moderators' servers that have answered us are asked in an order that is drawn by lot.

**Test.** `newcomers_that_their_resident_denies_a_state_turn_to_different_witnesses_that_are_alive`.

**Cost.** None in trust: under partial state every witness's word counts alike.

**What is left.** A Wade witness knows the parents of a keyless event that it has passed, and could tell the state before it. That would save these lists altogether.
