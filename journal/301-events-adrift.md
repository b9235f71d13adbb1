# Events adrift

A server loses its disk. One of its events has reached a peer, and that event's parent has reached nobody. The peer holds it and cannot place it,
so it is no head and has no row, and neither the relay nor repair passes it on. `saved` excuses only an event whose every copy is gone.

I took this for a freak, since it had been seen once. The audit was hiding it: an event counted as lost if the *founder* would not serve it, and
no server serves a third party a message that it cannot place. Now it is lost only if no server that was owed it holds it. Of 700 seeds that were made to lose
disks, three then failed for this reason. With the cure, 800 fresh ones passed.

| who passes it on | |
|---|---|
| Each holder, through its outbox | One event with an invented parent would have every server push to every other. |
| The resident that the origin returns to ([203](203-orphans-of-an-emptied-server.md)) | It may get the event only later, and the origin may never return. |
| Each holder, in its visits of repair | Chosen. Once to each peer, at a pace that no sender can raise. |

An event is *adrift* once every peer has denied the state before it, and so are its siblings and descendants. It must be allowed by its own auth events.
The list holds about a mebibyte, and a quarter of that from one server. A server that joined after the event is not sent it: it would take it for an edge,
and its resync would wait a minute for the denials.

**The other half of the audit** let any event be held without a place if any disk had been lost in the seed. It now walks the event's ancestors,
and must come to one that no member serves.
