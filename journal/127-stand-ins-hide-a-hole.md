# Stand-ins hide a hole as Synapse does

A stand-in that was given an event without its parent went on showing the hole in its heads until a tutor filled it.
Synapse does not, so the lab proved nothing about holes in the middle of a plain peer's timeline (105).

Now a stand-in asks the bearer of the child for ten missing events, and for their parents one by one. Only what comes
counts as delivered. Anything further back stays missing, and its heads no longer show it, so only the origin's own
push can save it. If the bearer does not answer, the child is not placed and the heads stay before the hole.

A copy of the room for each of 2,400 is out of the question. Each keeps only a place in the list of real servers'
events and the few that it has beyond that. Its heads are worked out from those when somebody asks.

Two things still differ from Synapse. A stand-in waits 10 s before it pulls, or every parent that is merely on its way
would be asked for thousands of times. And where the child is another stand-in's, the pull makes no request, and is
credited only when a tutor asks for the heads. Crediting it at once would deliver every event of a busy room to
everyone, and `saved` could not fail for a server that never pushed.

`every-fault` on seeds 2 and 3, and `fanout-gaps`, keep every promise with these stand-ins, now that a server pushes
its recovered events again (126).

That leaves a real limit. If a plain peer misses more than ten events in a row, takes a later one, and their origin
dies for good, nothing in plain Matrix shows us the hole. Synapse fills it when a user pages back.
