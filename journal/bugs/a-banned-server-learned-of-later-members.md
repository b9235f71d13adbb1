# A banned server learned who had entered after its ban

**Found by** a model reviewing the stated limits.

**How it showed.** While a fork still counted a banned server in, somebody was invited to the closed room. The banned server was given that invite, redacted, which names its user.

**The cause.** It was shown the first heads that all left it out, and all that leads to them. Only outsiders were cut off when others entered.

**The fix.** A former member is cut off then too, and is shown the heads of the moment at which it dropped out. It costs a join nothing, but a server that needs the merge may not see that it is out.

**What is left.** It still gets redacted messages from before that merge. We tried showing every server only the event that keeps it out. Then one whose join had crossed a closing or a kick never got the merge by which it sees that, and four tests in `removals.rs` failed.

**The test.** `a_banned_server_does_not_learn_who_was_invited_while_a_fork_still_counted_it_in`. `a_banned_server_is_given_nothing_that_follows_its_ban` is expected to fail.
