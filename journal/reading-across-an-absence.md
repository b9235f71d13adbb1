# Old events wait for our absence to be fetched

## The problem

We keep a room's events after our last user has left. If one is redacted meanwhile, we learn of it only by fetching the absence, since no request asks for redactions alone.
A user who had never been in the room brought us back, and read the redacted text by `/event` and `/search`. If they left within 2 s, or 30 s through Synapse, they could do so for good.

## Options

Only the last was built.

| | |
|---|---|
| Fetch the absence before the join is answered. | A night in the huge room is a million events, and a join has 3 s. |
| Ask a peer for each old event as it is read. | A stripped copy may only mean that we may not read it, and a search would ask for hundreds. |
| Go on fetching after the visitor has left. | Peers refuse history to a server without a member. |
| Hide the old events meanwhile. | That looks like "no such event", which clients remember (ruling 30). |
| **Withhold them, and tell a member to ask again.** | A request waits up to 5 s for the fetch, and then gets 503. |

## The choice

An absence withholds the rows between the end of the user's last stay before it and the absence itself. So whoever was there keeps what they could already read, and a user who had left early gains nothing by coming back.
A page of `/messages` ends before such a row, and one that would begin there waits as long and is then empty, as at any other gap. It used to get the 503 at once, in one run of the audit in six.
A user who is out gets 404, since nothing will change for them. A sync passes over such rows, which it meets only when it looks for redactions and sticky events: one room must not fail it.

The hold ends when the gap closes, expires or is given up as lost. Lost is what a refusal looks like too, and peers refuse us once the visitor has left. So a loss opens nothing to a user who is out, and is forgotten at our next join.

## What it leaves

The current state is not withheld as a whole, since the room cannot be used without it. [What the resident gives stripped is](withheld-state.md).
