# A server that is out may still learn why

In 8 of the simulator's first 600 seeds, a server believed to the end that its user was in the room, which had
long since banned them. The ban had been made on a server that did not yet know of the join, or came with parents
that the server lacked. From then on every peer answered "not in the room", so repair, which mends any other
missed push, could not mend this one. The user went on speaking to nobody.

- **Whoever sees a server drop out pushes it the ban.** That is thousands of pushes for each kick in a large
  room, and the ban's parents are still refused.
- **Believe a few refusals.** Then a few peers could put us out of any room without an event.
- **Let it catch up as far as its farewell.** Chosen. To a server that was in the room, our only head is the event
  that took out its last member, and our log ends there. The log is in topological order, so that includes all of
  the event's ancestors, and nothing that came after we saw the server go.

The converse also came up: a founder put back to a disk from before anyone had joined refused all comparisons.
An outsider's heads are now followed like a member's. It could have pushed the same events anyway.
That has a price. Our request shows it our heads and a few older event IDs, and by stalling it can keep the room from
pulling from anybody else until the request times out.

This does not cover plain peers, nor a join that lost to the ban on every Wade server as it arrived. Such a server
is not in the room, so no promise is broken, and the simulator counts it as a *stray*.
