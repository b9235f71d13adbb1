# A later setting on a short branch opened history

**How it showed.** In the simulator (716219) a newcomer held a message from before its join, without its state. The message had been sent under `invited`. Half a minute later a server that lagged behind had made history shared, on old parents.
The newcomer gave the message to a server that had joined after it was sent.

**The cause.** For a message without a state, the present setting stood in if it was shallower.

**The fix.** For a message from before our join, the setting must not be dated later either.

**The test.** `an_opening_on_another_branch_gives_a_later_server_no_secret_with_or_without_its_state`.

**The cost.** If its sender's clock was behind the date of the setting, a later server gets such a message from another server, or from us once we know its state.

**What is left.** The setting still opens the message if its own clock was behind (`a_message_from_before_our_join_is_not_opened_by_a_backdated_setting_on_a_short_branch`). It also opens one from after our join, once that has waited
two minutes for its state (`a_message_without_a_state_is_not_opened_by_a_later_setting_on_a_short_branch`). To go by dates there would stop messages from spreading past a lost event for as long as a setting is postdated.
And it opens one from before our join that was sent later, on a branch that had not heard of the setting, as in the simulator's 752582. That has no test.
