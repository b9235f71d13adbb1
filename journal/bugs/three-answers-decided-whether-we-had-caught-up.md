# Three answers decided whether we had caught up

**How it showed.** A restored server signed although one of twenty peers had its lost message. A member with three quick names could have it sign too soon, or never.

**The cause.** It asked six peers and took the first three answers.

**The fix.** A room that knows that it is behind asks up to 512 peers, witnesses first, and waits for each until it answers, fails or has had 10 s. Each answer is followed up as it comes. If what it fetched shows
servers that it has not asked, it asks once more. After any other start it asks sixteen, and waits for them all within `federation.catch_up_wait_ms`.

**The tests.** The stories `a_restored_server_signs_only_once_it_has_its_own_events`, `three_names_cannot_make_a_restored_server_sign_while_it_is_behind` and `three_names_cannot_keep_a_restored_server_from_signing`.

**The cost.** With a silent peer, sends wait 10 s after a restore, and the first request for a room waits the whole 1.5 s after any start. A peer whose heads do not come is
given up if another's did: after two attempts and at least 30 s, or after ten minutes if it is a witness and says that it has events of ours. So a liar can hold up sends for that long.

## What is left

A peer whose answer fails is not asked again before we sign, if we are level with all who did answer. One failed look-up of its name is enough, so it need not be out of reach for longer than a moment.
The story is `a_restored_server_asks_a_failed_peer_again_before_it_signs`, and [the look-up was mended later](one-failed-look-up-let-a-restored-server-sign.md).
