# Moving a push rule panicked, or put it one place too far

**How it showed.** Moving a rule behind the last of its kind gave 500. Any other move downwards overshot.

**Cause.** ruma counts the old place of the rule that moves.

**Fix.** The rule is taken out first, and stays disabled if it was. One that names itself is refused.

**Test.** `a_rule_that_is_moved_goes_right_beside_the_one_named_and_stays_disabled`
