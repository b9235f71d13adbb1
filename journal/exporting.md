# An export carries states beside its events

An operator could not leave, nor give a user their data. The demand was that an export, imported into an empty Wade, has the same state and history.

## Events alone are not enough

`wade import` takes an event whose parents are missing to follow all that came before it. That suits a generated room. But a server that has joined holds a state that rests on history it never fetched.
Its auth chain has events that lost in resolution, and in a plain file the last one for each slot would win.

| option | |
|---|---|
| Order the file so that the loader ends at the right state | It cannot empty a slot, or set one back, so not every state can be reached. |
| A second file of states | Two files that must agree. |
| **A note in each event's `unsigned`, read through the import from Synapse's `RoomCopy`** | Each line is still a signed event. The import compares the digest of the resolved heads with the last line's, and otherwise imports nothing. |

## History without a state

Backfilled rows often have no full state. `RoomCopy` takes each state for firm, and would tell it to peers, so a guess must not be written.

- If all of an event's parents have places, the import derives its state. That covers a history that was fetched to the creation.
- The first version left the rest as outliers. In a room of 18,000 members that had been scrolled once, 133 of 139 events were of that kind, and a scroll with no peer then showed 131.
- Now they are marked, and the import gives them to the ordinary backfill as pages from the store. So the rules on who may read them stay in one place.
  All 139 then have their rows. A scroll with no peer still shows 131, since backfill holds back the rows among which others may yet belong, and the export does not carry the first screen's exemption from that. Two concurrent events at the join had changed places.

## Figures

A debug build, on a busy machine.

| room | events | file | export | import |
|---|---|---|---|---|
| 18,000 members, joined | 40,110 | 30 MB | 2 s, 73 MB of memory | 3 s, 96 MB |
| 180,000 members, resident | 403,000 | 295 MB | 17 to 28 s, 134 MB | 37 s, 193 MB |

For the larger, an export of the import was the same as the first export, byte for byte.

## The whole server's export is taken out

`wade export server`, and `wade import` of its folder, were built and never released. `e546351d` has the code, its tests and its page. A tester moved servers with them for an hour, and found that a move:

- ignored the ledger, so an old password worked, redacted text came back, and a stranger could take a lost name and read its rooms;
- dropped the to-device messages that peers were owed, room keys among them;
- fetched expired history again;
- forgot the rooms of server notices, and left out closed rooms without failing;
- took the past from a user whose join had crossed a ban.

These have one cause. The export listed by hand what to carry, so each table and each rule about old copies had to be taught to it again, and nothing failed when one was not. To mend the five would leave the rest of
the tables. `wade backup`, `wade restore` and `wade migrate` copy every table and follow the ledger, and they held at the same moments. So they remain the way to move a server.

A user's export and a room's stay. A room's file makes no claim to be a server, and its page says what it lacks. The expired history and the crossed join are among that: they show only if a room is imported under the name of the server that wrote it.
The tester also found redacted power levels and third-party invites whole in a room's file. Authorization needs them, so the page was wrong, and now says so.

## What stands in the way

- The server must be stopped, even for one user. The store's newest records are in its memory, so a second process cannot read beside it. An admin's route could stream `View::export`.
- Nothing reads the files into Synapse.
