# A late invite replaced its own withdrawal

**How it showed.** In the simulator's seed 700884, a kick that withdrew an invite was in a client's timeline twice.

**The cause.** We had been put out of the room, and still had its graph. The invite and the kick were recorded from outside, and the kick was shown. Later the invite entered the graph, while the kick
still waited for its parents, and so the user's record went back to the invite. When the kick was delivered again, it was news.

**What was tried.** While we are out of a room, an invite from its graph was not to replace an exit that cites it and is from the same sender. That cured the seed and the test below.
But `a_ban_that_ends_an_invite_is_not_shown_again_when_its_ancestors_come` waits for the sync that the replacement causes, and so never ended. The fix needs that test to be replaced, and is not in.

**The test.** `an_invite_that_the_graph_brings_late_does_not_replace_the_kick_that_withdrew_it` is expected to fail.
