# What was withheld from a peer is still owed to it

## The problem

A check under load saw it once at `9ad26035`. Three Wade members of a room with hundreds of plain peers were cut off for most of a minute, three newcomers each sent a message just then, and the room fell silent.
Those messages never reached about a dozen plain peers that were up throughout. No log of that run was kept.

**The suspect was a delegate that is cut off while it delivers, and that was probably wrong.** We could find no way in which a report or its absence moves a cursor past an event for good. And six runs of the lab at `9ad26035` lost nothing:
300 servers, seven of them real, three cut off as three newcomers joined, on two seeds each of a busy room, a silent one, and one with only changes of membership.

Reading did find a loss with the same signs. While our state is in doubt, a message is left out for a server that may not be entitled to it, and that server's cursor moves on. We went back only once, on turning full,
and only for the servers that seemed out in the last partial state. So the message was lost, until repair came round to that peer, if

- the server's user had come back before the state was full;
- we were restarted in between;
- it was still withheld on turning full. That is so for a server that joined after the message, for as long as **a witness that is cut off** has not been heard.

That takes newcomers, strikes a few peers of many, and shows only if the room falls silent, since a later event has the peer fetch it. We cannot prove that it is what the check saw.

## Options

| | |
|---|---|
| Stop the peer's cursor at the first such event | Not built. All later events would wait too, among them the peer's own ban. |
| Go through the whole outbox again for every member | Tried in `4c4bf539` and undone. It is a second broadcast of everything. |
| Mark the stretch as unconfirmed, as for a delegate's report | Not built. The check would name the withheld events to the peer. |
| Note what was really left out | Chosen. |

## The choice

Whoever fills a transaction notes the first event that it leaves out while the state is partial or awaits its witnesses. Each time that the state becomes surer, the peer goes back to there. The cursor that is saved never passes that place,
so a restart needs no new record, and the event does not expire. A peer also goes back if it turns out to have been entitled to a stretch that its cursor has passed.

That deletes the guess at who had been taken for out, and the guard against a transaction that is under way.

**The cost.** The peer is pushed again all that followed the event, at most twice, and once after each restart meanwhile.

**The tests.** `a_message_reaches_a_server_that_seemed_out_and_whose_user_has_come_back_since` and `a_message_that_waits_for_a_witness_is_sent_once_that_has_answered` both fail at `9ad26035`.
