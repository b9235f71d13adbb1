# A banned server learned who had entered after its ban

**Found by** a model reviewing the stated limits.

**How it showed.** While a fork still counted a banned server in, somebody was invited to the closed room. The banned server was given that invite, redacted, which names its user.

**The cause.** It was shown the first heads that all left it out, and all that leads to them. Only outsiders were cut off when others entered.

**The fix.** A former member is cut off then too, and is shown the heads of the moment at which it dropped out. It costs a join nothing, but a server that needs the merge may not see that it is out.

**Its messages.** It also got redacted messages from before that merge. We tried showing every server only the event that keeps it out. Then one whose join had crossed a closing or a kick never got the merge by which it sees that, and four tests in `removals.rs` failed.
But a server counts every head that is deeper than its joins. So if all heads were when it dropped out of a closed room, and it has changed no membership since, it is shown only those.

**What is left.** Any other needs the merge, and gets redacted copies of what leads to it. So does one in a public room, which anybody could join.

**The tests.** `a_banned_server_does_not_learn_who_was_invited_while_a_fork_still_counted_it_in` and `a_banned_server_is_given_nothing_that_follows_its_ban`.
