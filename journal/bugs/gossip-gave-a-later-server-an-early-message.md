# Gossip gave a later server a message that was shown early

**How it showed.** A message was pending behind a change to `joined`. `/event` [refused it](a-guess-gave-a-later-server-a-secret.md) to a server that had joined on another branch, and gossip sent it.

**The cause.** Gossip let the current state stand in for the unknown one, and by that state history was shared.

**The fix.** It has no stand-in any more, and asks what every other way out asks of a message without a state.

**The test.** `a_message_that_is_pending_behind_a_stricter_setting_is_not_gossiped_to_a_later_server`.

**The cost.** Up to 32 ancestors of such a message are read for each neighbour.
