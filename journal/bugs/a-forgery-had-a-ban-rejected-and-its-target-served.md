# A forgery had a ban rejected, and its target served

**How it showed.** In the simulator a banned server asked a newcomer what it had missed, and was given a later message, where history was for `joined` members.

**The cause.** The newcomer's partial state had accepted forged power levels, and so rejected the true ones and all that cited them: the ban, and the message. We passed on a rejected message by
the state before it, like any other. That state still had the banned user in.

**The fix.** A message that only partial state has rejected is given to no other server but its own until it has a verdict under full state.

**The test.** `a_message_that_a_forgery_has_had_rejected_is_given_to_nobody_until_the_state_is_full`.

**The cost.** Until then a peer must get such a message from somebody else. If we leave first, that verdict may never come. The message is then still withheld, since a peer would keep a redacted copy
(`a_message_that_a_forgery_had_rejected_is_not_given_redacted_after_a_rejoin`).

## What is left

The forgery may have the ban rejected and the message accepted (`a_ban_that_partial_state_rejects_closes_the_messages_that_it_accepts`). The same goes for a stricter history visibility.
No fix has been built. One would keep a list on disk of the bans and settings that partial state has rejected, withhold later messages from the servers that they concern, and send those again at full state.
