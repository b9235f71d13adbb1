# A late invite replaced its own withdrawal

**How it showed.** In the simulator's seed 700884, a kick that withdrew an invite was in a client's timeline twice.

**The cause.** We had been put out of the room, and still had its graph. The invite and the kick were recorded from outside, and the kick was shown. Later the invite entered the graph, while the kick
still waited for its parents, and so the user's record went back to the invite. When the kick was delivered again, it was news.

**The fix.** While we are out of a room, an invite from its graph does not replace an exit that cites it and is from the same sender. So the outcome is as if the invite had entered the graph first.
Neither dates nor depths count, and a sender can hold back only their own invite.

**The tests.** `an_invite_that_the_graph_brings_late_does_not_replace_the_kick_that_withdrew_it`.

`a_ban_that_ends_an_invite_is_not_shown_again_when_its_ancestors_come` waited for the sync that the replacement caused. Its user is now invited twice, and the first invite causes that sync.

**The cost.** If the inviter had no power to kick, the invite stays withdrawn here, as it does in the other order. An invite that enters the graph of a room that we are out of costs one more read.

## What is left

The exit cites only the last invite. An earlier member event of the user that the graph brings late still replaces it (`an_earlier_invite_does_not_replace_the_kick_that_withdrew_a_later_one`), and the exit can then be shown again.
Whoever mends that must give the end-to-end test above another sign that the graph has the ban.
