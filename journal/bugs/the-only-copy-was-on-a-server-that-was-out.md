# The only copy of an event was on a server that was out, and was never fetched

**How it showed.** In the simulator (881000303) the founder died, and the parent of its topic survived only on a banned server. In another story a resident went back to an old disk,
and its topic survived only on a server whose join had failed after the answer.

**The cause.** Only members were asked for a missing event. A server that is out pushes its heads and tips, but that does not help where we have the child already.
And a room that we never got into answered no request at all.

**The fix.** Once an event has been missing for 10 s, each further attempt also asks one of the servers that have gone, in turn, those that went last first. They are asked for that one event
and nothing else. Their denials do not count towards giving it up, and an answer does not make them a source of states.
One that gives the event is then asked for its parents, as any sender is, but is not told our heads.

A server whose join failed gives a server back the events that it has signed itself. It cannot tell who is a member, so it gives nobody any others. Those
[spread](../spreading-events.md) once it has joined.

**The tests.** `a_banned_server_is_asked_for_an_event_that_no_member_has`, `servers_that_have_gone_are_asked_in_turn_after_a_while_and_their_denials_count_for_nothing`
and the story `the_only_copy_is_given_back_after_a_failed_join`.

**The cost.** A server that has gone learns the IDs of such events, and so that the room is in use. It gets no event by that. A long search makes twice as many requests.
Listing those servers reads every member's entry, at most once in 10 s and 10 ms for each member, which is half an hour in the largest room.

**What is left.** If nothing that a member holds cites the event, nobody knows its ID. A plain server shows its heads only in a template, which it refuses once it is out, and it pushes only its own events.
So no request finds such an event there (`an_event_that_a_plain_leaver_does_not_name_comes_once_its_own_server_is_in_reach`, and seed 340882).

## What the requests reveal

The same holds for a server that is in the room, asks nobody, and does not take the event for a head. In the simulator that is a hostile member's event on parents from before the holder's join.

| request | names | so |
|---|---|---|
| `make_join`, `make_leave`, `make_knock` | heads, about ten at most | The event is no head there. |
| `/backfill`, `/get_missing_events` | ancestors of events that we name | It has no descendant. |
| `/state_ids`, `/event_auth` | state events that count, and their auth events | It is in no state. |
| `/timestamp_to_event` | the one event nearest to a date | It might be found, by a request for each event in the room, and again after each news. But of two events with one date only one is ever named, and the sender chooses the date. Not built. |

Every server then has the same state, without that event, and so does the holder. The simulator fails such a seed only if the oracle's state, which counts the event, is another.
