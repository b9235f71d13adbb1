# A true fork behind a lost parent was set aside

**Found by** two tests of the engine, which [the fix for stale guesses](a-stale-guess-undid-a-ban.md) broke.

**How it showed.** After a true fork whose parent was lost, our state differed from that of servers that counted the fork, until one of them built on it.

**The cause.** Two histories give us the same events and the same word on the state.

1. A member forks from before a ban. The fork's first message is lost, and its second arrives. The ban's sender is then demoted, and the ban loses wherever the fork counts.
2. A member invents a parent after the ban, and tells the state from before it. If the message counts, the ban loses here, but not on a server that joined meanwhile, which takes no such word on the time before its join.

Only what other servers have made of the message tells them apart, and a mere member's agreement was not used.

**The fix.** The message counts once the cross-check finds the same state on a server that is neither its author's nor the state's source. That server's next event would descend from it anyway.
So that a guess does not confirm itself, `/state` and `/state_ids` answer 404 at a message that we have set aside on a guess.

**The test.** "a true fork behind a gap undoes the ban though nobody builds on it", "a word that adds nothing has the outcome of a true fork once a further server shares it" and "a stale state counts only once a server has it that is neither its source nor the author".

**What is left.** With no further server's word the fork stays set aside, and `a_word_that_adds_nothing_has_the_outcome_of_a_true_fork_though_nobody_builds_on_it` is expected to fail.
We tried to count a message whose state follows from its held parents. That test then passed, but seed 55001101, whose invented parent has the same shape, failed in four schedules of four: servers differed for good, by a history visibility that the fork had undone.
To set a true fork aside is the smaller harm, since it undoes no ban or setting, and ends with the next event of any server that counts it.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `a_word_that_adds_nothing_has_the_outcome_of_a_true_fork_though_nobody_builds_on_it` and `no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes`.
