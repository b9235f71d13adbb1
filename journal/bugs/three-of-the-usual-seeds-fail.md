# Three of the usual seeds fail (open)

**Found by** the simulator, once it compared content and excused fewer leaks.

**How it showed.** Depending on the build, seeds 122, 134 and 299 fail, and 103 did.

**The cause.** In 122, in room version 10, a user redacts her join and then that redaction. A server that has lost its disk gets the first redaction stripped of its target.
In 134 a newcomer joins through the rogue's server and ends with a ban that the others reject. Two honest witnesses differ, but invented parents keep the history from proving them right.
That plot failed in 8 of 40 schedules, and in none at `f47ea2cb`. Its newcomer crashes in a commit during the join, and a join now has one more commit, which probably is why it comes so late. That is not confirmed.
Seeds 103 and 299 are leaks on a state that a peer lied about. In 299 a resident hides a server's ban from a newcomer, whose state turns full on that word alone.
Its user speaks at once, and the banned server is sent the message 30 s before any other witness is asked. Seed 103 is not traced.

**The fix.** Seed 134 [has one](a-told-state-kept-what-the-history-rejects.md).
Seed 299 has none, though it passes on some builds. A newcomer's messages [do not wait for the witnesses](a-newcomers-messages-went-to-all-who-were-listed.md).

**The test.** `no_seed_breaks_a_promise` demands each failure of this build in its exact words.
The story of 299 is `a_server_whose_ban_the_resident_lacks_is_not_given_our_users_messages_in_an_open_room`, which is expected to fail.
