# A waiting ban closed nothing beyond a missing event

**How it showed.** In the simulator (717242) a server that was catching up held a ban and a later message, and lacked the event between them. It also lacked a stricter history visibility, so the room seemed public.
It gave the message to the banned server at once.

**The cause.** What seems public is not [withheld for two minutes](../giving-on-a-guess.md) unless an ancestor closes it. The [list of waiting bans and settings](a-ban-far-back-closed-nothing.md) was read only if the walk
through the ancestors grew too long, and not if it ended at one that is missing.

**The fix.** During those two minutes the list is always read.

**The test.** `messages_around_a_pending_ban_or_stricter_setting_are_withheld_while_their_parents_are_sought`.

**The cost.** In a public room, a message without a state can be withheld for a removal or a stricter setting that only crossed it, until its state is known and for two minutes at most.

## What is left

If the event between the two stays missing, the message is given after all (`a_pending_ban_closes_a_message_though_an_event_between_the_two_is_lost`). The ban may have crossed it and lose, and the message must then spread.

The seed itself still fails. There the giver's disk was failing, and by its log the message was stored but no longer among the events that wait, so the two minutes did not apply to it.
To read the list for every message without a state would probably close that too. It is not tried, since a ban that waits for good would then withhold messages for good.
