# A removed server read later state by asking for all of it

**How it showed.** In a closed room, a banned server pushed a join on old parents, asked `/state` at our newest event, and read a topic from after its ban. So did an outsider, if the room had once been public.
A server that had planted an event with an invented parent before its ban could read the state of any later time there. And a creator who had left could send its first join again, and was told the room's servers.

**The cause.** Event by event, a server that is out gets later events redacted, and none that we stored after showing it why it is out. A whole state passed no such check, only one of the event that it was asked at.
And the authorization rules allow the creator's first join in every state, which `send_join` did not know, though soft failure did.

**The fix.** Each event of a state or an auth chain passes that check too, and an answer breaks off at one that was stored later. `send_join` refuses that join.

**The tests.** Those in `tests/removed_readers.rs`.

**The cost.** A server whose join has lost gets redacted whatever was set while the room was not public, such as its creator's name.

**What the fix broke.** At first it got the whole state redacted, so one whose join crossed a closing or a ban was given no member's name. Now a change of state is given in full if the room was public before it
(`a_join_that_crossed_the_closing_earns_the_state_of_the_public_room_in_full`). Single events are still redacted for it.

**What was left,** until a removed server was shown [nothing later](../who-is-in-the-room.md#nothing-later). Redacted member events still name their users. Within 256 events of a room's closing, any server can earn those by a join on old parents. It looks just like one whose join crossed the closing,
and which [must be shown why it is out](../who-is-in-the-room.md) (`an_outsider_does_not_learn_who_has_been_invited_since_the_closing`).
