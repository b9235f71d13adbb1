# A lie that two witnesses confirmed stood

**Found by** the simulator, in seed 4004651.

**How it showed.** A server lacked an entry of the state for good, though a server that had joined later had it. The log warned that their states differed.

**The cause.** A later server cannot tell the state at our join. It was heard on its present state only if nobody had confirmed ours.

**The fix.** It is heard too when its digest differs from ours. It may be the one that was deceived, so it counts as a stranger, and adds only what our present state allows.

**The test.** `a_server_that_joined_later_shows_what_two_witnesses_left_out`.

**What is left.** A plain server sends no digests, nor does any in a silent room. An entry whose sender has since lost the right to it does not come back.
