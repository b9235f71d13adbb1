# A restore stopped every running client

**How it showed.** After `wade restore`, matrix-js-sdk repeated its token every few seconds and never synced again.

**The cause.** A token from the lost time was refused with `M_UNKNOWN_POS`, which only sliding sync defines.

**The fix.** `/sync` answers it (ruling 15). A run's number now begins with its time, so a lost token says which of our runs came next, and so the last shared
position and the time of the loss. Each room is held back until it has caught up, and then sent with its whole state and a gap. The token acknowledges no to-device message.

Answering once is not enough, since a lost event can come back at any time. So all the client's later tokens carry the loss. Its timelines never have an event that came while the room
caught up, or is dated before the loss: they begin after it, and are `limited`. `/messages` takes such a token as the far end of a gap.
A lazy client is sent all members if there are up to 2,000. An event that comes back and is rejected is withdrawn, since it may have been shown. The answer is flagged
`org.riverbendcommons.lost_token`, for a client that would rather drop its rooms.

**The tests.** `a_lost_token_gets_a_restored_room_once_that_has_caught_up_and_nothing_twice`, `what_comes_back_long_after_a_lost_token_was_answered_is_not_in_a_timeline_again`,
and with matrix-js-sdk the story `a_running_client_goes_on_after_a_restore`.

**The cost.** Tokens are five characters longer, and a room has one more field. Such a client's syncs read two fields for each room with news, its first waits up to 30 s for peers,
and a backdated event costs it a gap. It may get to-device messages twice.

**What is left.** An event that a fast clock dated after the loss, and that comes back only after the room has caught up, [was shown twice](a-wrong-clock-repeated-an-event-after-a-lost-token.md).
Nobody knows any more of a slot that was filled only in the lost time.
So a missing name, topic, avatar, alias or list of pins is sent as an empty event, and any other such slot stays with the client.
