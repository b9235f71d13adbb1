# A guess behind a lost parent outlasted a rejoin

**Found by** the simulator.

**How it showed.** A server that had left and joined again kept a state of its own, while the others had taken the arbiter's.

**The cause.** After a short absence the state at our join is worked out from the earlier stay, and so from the guess. No arbiter is heard on a state from which that derives.

**The fix.** A guess from an earlier stay is not protected so. If the arbiter is our resident, its word counts there even if it is plain, since a newcomer would have its state too.

**The test.** "a server that joins again gives up its own state behind a lost parent".

**The cost.** If that plain arbiter was lied to, we now share its lie.

**What is left.** A server that first joined after the gap keeps its state, and "a server that joined after a gap ends with the arbiters state" is expected to fail.
We tried hearing the arbiter on the state at any join. That test then passed, but "an arbiter cannot replace the state at our join" failed, and one honest witness was no longer enough. So we took it out.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `a_join_past_a_gap_that_nobody_serves_does_not_inherit_the_state_that_we_gave_up` and `servers_that_are_told_different_states_at_different_moments_derive_the_same_ones`.
