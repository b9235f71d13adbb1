# Only so many branches were passed on

**How it showed.** Of 300 messages whose parents were lost, other servers heard of the last 32. Of 300 rejected events they heard of 256. And in a room of over 1,000 members,
a plain server that joined later was never pushed a rejected event that nothing cited.

**The cause.** The lists of [tips](../spreading-events.md) are searched for each event, so they are short, and what had no place was forgotten. A later joiner may need a whole state for each such event.

**The fix.** The bounds limit a round, and not the total. A tip that gives way becomes a *spare tip*: in memory while its event is pending, and otherwise in a numbered row on disk.
An answer with our heads names up to fifty, from a random place. A plain peer is pushed the next fifty in each round. In a large room, a later joiner gets one tip in each round that may cost it a state.

**The tests.** Those in `spare_tips` of `wade-rooms`, and `more_branches_with_lost_parents_than_the_list_of_tips_has_room_for_reach_the_others`.

**The cost.** One small row for each spare tip, which is never deleted. A member's rejected events now reach every server in the end, at eight in a round between Wade servers,
and each may cost a later plain joiner a state. A spare tip on disk is offered even if it has since been cited.

**What is left.** All servers that the room does not know still share one place in the lists and have no spare tips, since anybody can sign such events.
