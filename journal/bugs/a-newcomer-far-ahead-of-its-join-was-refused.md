# A newcomer's message was refused if it was far ahead of its join

**Found by** a model reviewing the quotas for strangers.

**How it showed.** An outsider had filled the strangers' pool. A newcomer's message was refused if over 16 events lay between it and a join that we lacked.

**The cause.** The join was [sought only among the nearest ancestors](an-outsiders-junk-kept-newcomers-out.md).

**The fix.** The message cites the join as an auth event, so we first ask its sender for that, through up to eight changes of name. Each is taken as if it had been pushed.

**The test.** `a_newcomers_message_is_taken_after_a_flood_though_its_join_lies_far_back`.

**The cost.** One more request for each such auth event, which counts as 8 KiB that the address has pushed.

**What is left.** The join itself may lack no more than 16 ancestors, and all must come within two seconds.
