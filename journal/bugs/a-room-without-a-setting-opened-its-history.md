# A room without a setting opened its history

**How it showed.** In the simulator (727215), with no liar, a newcomer gave a later server a message that had been sent under `invited`.
It held the message from a page of history that it had not yet placed, and knew no state there.

**The cause.** Two settings had met in a merge, and both had lost, so the room had no history visibility at all.
For a message without a state, no setting was taken to mean that history had always been shared.

**The fix.** No setting says nothing of a message from before our join. That goes only to a server that had joined before it.

**The test.** `a_room_that_has_lost_its_setting_gives_a_later_server_no_old_message_without_its_state`.

**The cost.** In a room that never had a setting, a later server gets such a message from another server, or from us once we know its state. `/createRoom` always makes a setting.

## What is left

A stricter setting can also lose to an older one that shares history. If we hold neither the loser nor a state near the message, all that we hold is as it would be had history always been shared
(`a_room_that_is_left_with_an_older_setting_gives_no_old_message_without_its_state`). To withhold every old message without a state would mend that, but a message whose parents are lost might then never reach a later server.
