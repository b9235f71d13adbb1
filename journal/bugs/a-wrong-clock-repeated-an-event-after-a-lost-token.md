# A wrong clock repeated an event after a lost token

**How it showed.** In about one of the simulator's seeds in 500. After an old or empty disk, an event came back once the client's lost token had been answered, and was in its timeline again.

**The cause.** Such an event was known only by being dated before the loss. That fails if its sender's clock is ahead, or ours is behind.

**The fix.** Every token has the latest date that its holder has been shown in a timeline, so a lost one tells it to us. Events up to that date go into a gap.

**What is left.** Any member can send an event from the far future, and would then keep all news out of that client's timelines. So an event counts as news if its date is within 3 s of our clock,
or if both are over a day after the loss. One that comes back just so is shown twice. Only a list of all that the client was shown could tell, and that fits in no token.

At first the date also had to have come. One event from the far future then kept a server whose clock was 3 s fast out of that client's timelines for good.

**The tests.** `what_comes_back_after_a_lost_token_is_not_in_a_timeline_again_though_a_fast_clock_dated_it`, `a_day_after_the_loss_a_fast_clock_keeps_nothing_out_of_a_timeline`.

**The cost.** Tokens are 14 characters longer. If a client has been shown a postdated event and then loses its token, then until that date, and for a day at most, other servers' events that it does not sync at once come in gaps.

The longer token showed that `/messages` wrote its `start` anew, and so dropped what a sync had added. It now gives `from` back as it came
(`pages_go_both_ways_between_any_two_tokens`).
