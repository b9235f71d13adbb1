# Full state pushed by later rules

**Found by** a model testing the clients' fixes.

**How it showed.** Bob changed his push rules while a direct chat had partial state. Once it was full, one message was pushed again, and another though it had been muted.

**The cause.** [The fix for a chat's first words](the-first-words-of-a-direct-chat-did-not-notify.md) judged all earlier events by the present rules.

**The fix.** It covers only the events since the user last changed their rules, or whom they ignore.

**The test.** `full_state_pushes_nothing_that_earlier_rules_have_pushed_or_muted`.

**The cost.** A greeting from before such a change is counted, but not pushed.
