# When an event from before our join is a head after all

Two servers join at once through residents that cannot reach each other. If one resident is behind, its
joiner's events look older than the other's join. They are then presumed past (see 006) and never count as
heads, so in a silent room one server's state lacks a member for good.

A peer that names such an event as a head proves nothing: a peer that is merely behind has old heads too,
and fetching each would cost a state at an edge. It means something only from a peer that also names all
of our heads, since then nothing that we hold descends from it. In a busy room that never happens, and
need not, because the event is soon cited.

Making it a head changes the state, and a liar could name any ancient event. So it must be confirmed by
a witness, or by the event's own server if none answers (ruling 9). The log is then reviewed from that event on.

The test of this failed for a reason I had not foreseen. The joiner's message was placed with the right
state, and then soft-failed, because our current state did not have its sender yet. An event that comes
over an edge is now checked against the current state resolved with the state before it, as Synapse does
across a gap. A ban in the current state still wins.
