# A guess behind a lost parent outlasted a rejoin

**Found by** the simulator.

**How it showed.** A server that had left and joined again kept a state of its own, while the others had taken the arbiter's.

**The cause.** After a short absence the state at our join is worked out from the earlier stay, and so from the guess. No arbiter is heard on a state from which that derives.

**The fix.** A guess from an earlier stay is not protected so. If the arbiter is our resident, its word counts there even if it is plain, since a newcomer would have its state too.

**The test.** `a_server_that_joins_again_gives_up_its_own_state_behind_a_lost_parent`.

**The cost.** If that plain arbiter was lied to, we now share its lie.

**What is left.** A server that first joined after the gap keeps its state, and `a_server_that_joined_after_a_gap_ends_with_the_arbiters_state` is expected to fail.
We tried hearing the arbiter on the state at any join. That test then passed, but `an_arbiter_cannot_replace_the_state_at_our_join` failed, and one honest witness was no longer enough. So we took it out.
