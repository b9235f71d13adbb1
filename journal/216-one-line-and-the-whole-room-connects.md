# One line, and the whole room connects

A stream's `stranger` line has each server fetch a key and pass the name on, before anything is checked, so that the
hops' key fetches overlap. The only limit was ten names a second for each link. So one member could have every Wade server
in the room open ten TLS connections a second to any host that it named, and keep whatever key documents they got.

Passing on only the names of members would lose the point, since the stranger that matters is a newcomer whose join is still on its way.
Charging the neighbour does not work either: honest ones pass the names on too.

So the room is charged. A name is held against it until that server is in the room, or for ten minutes, and with 16 held
no more outsiders are asked on hearsay. Newcomers clear their names in a moment. An attacker gets 16 requests from
each server in ten minutes, and can switch the short cut off, which costs a newcomer's first event a key fetch at each hop.

An agent was a lever of the same kind: a kilobyte with any old event in it had that event pushed to the whole room, again and
again, and stripped if the asker liked. It now acts only for the asker's own events, and for each once. What is left is
`push_to`, which turns a name into a transaction. A member can so spend 20 Mbit/s of each carrier's uplink on the room's
own servers, until it is banned.
