# A told state fills no gap

When peers have denied a parent for a minute, we ask for the state before its child, and that used to end the search. The simulator
found a founder on an old disk that was told such a state. Only the state named the member who had the parent
([240](240-a-join-that-nobody-can-place.md)). Repair did not help: our heads descend from the gap, so every peer thinks that we have it.

| | |
|---|---|
| Keep the want as it is | It would strand the child again every two minutes, and each time the state is asked for. |
| Ask for it in each visit of repair | Every 3 s in a busy room, for what may be gone for good. |
| A need of its own, a *hole* | Chosen. The same search, which strands nothing and slows to once an hour. |

Nothing new is saved. The bridges that let a gap's events overrule a told state are on disk already, and a restart reads the holes from
them. Any member can mint a gap, so only the latest 64 are sought, and one that is gone for good costs fewer than 100 requests on its first day.
