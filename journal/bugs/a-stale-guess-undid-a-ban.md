# A stale state behind an invented parent undid a ban

**Found by** a model reviewing the stated limits, and by the simulator in seeds 55000076 and 55001101.

**How it showed.** A member sent a message with a parent that nobody has, and told an old state there. Some servers lost a ban, a topic or a setting for good, and others did not.

**The cause.** The message became a head, so the old state was resolved with the present one. A server then merged that fork with its own event, whose state latecomers could not work out.

**The fix.** Such a message is set aside if no witness vouches for its state, and that differs from ours only by what we have had before (`heads/stale_guesses.rs`).
It is shown and passed on, and we cite it only where that changes nothing. It counts once its parents come, a witness tells its state, or an event that counts descends from it.

**The tests.** `a_stale_state_undoes_no_ban_though_nobody_contradicts_it`, "a true fork with a stale state counts once its parent comes or a witness tells that state".
Of ten schedules, seed 55001101 failed in nine before and in none after, and 55000076 in eight and in three. The rule was developed on those two.
Of 200 new seeds of `invented-parents,join-rules,quarrel`, from 55100000, one ends with different states, as it did before: 55100057.

**The cost.** After a true fork whose parent is lost, a server that counts the message differs from us until it builds on it.
[Part of that is mended](a-true-fork-was-set-aside.md).

**What is left.** The member need only follow its message with another: `a_stale_state_undoes_no_ban_though_its_teller_builds_on_it` is expected to fail. A Synapse witness passes a guess on as its word.

**Since then** [no peer's word enters a state after our join](../derived-states.md), and the tests in quotation marks have given way to `no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes`.
