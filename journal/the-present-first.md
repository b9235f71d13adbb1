# Behind a long gap, the present comes first

## The problem

Pushes and pulls go oldest first, so the first live message showed with the backlog's last. After a fork 10,000 deep, live messages were 6 to 45 s late.
A server that had missed 150,000 events showed nothing new for 42 s. The wait was the intake of the backlog, and not the resolution.

## Options

| | for | against |
|---|---|---|
| Join again at the present, as ruling 23 first said | Closed rooms and live changes of state count at once. | Two growing stretches of log and two states. A witness's word replaces a derived state, and in a fork both sides turn partial. A newcomer's memory, about 330 MiB. Not built. |
| Make the live events pending, and show them early | No new mechanism. | A night's fill would add about 80,000 pending events, and each starts a search from the far end, which costs ten times as much as a pull. Not built. |
| **Store the live messages and show them, without making them pending** | No new kind of state. A prototype of 300 lines gave 0.7 s in the fork, and 0.8 s after the return. | Only open rooms, and only messages. |

## What the prototype lacked

**The guard.** A user who was banned in the gap read the present. The first plan was to fetch the differing join rules, history visibility, ACL and member events, and hold them as pending restrictions.
But in `deep-fork` each side removes the other's members by the thousand, and each pending ban would start a search. And a check on our side adds nothing against a liar, which can name what it likes.
So the witness does the part that only it can do:

- It gives nothing unless the room is open there, and gives only messages whose own state shares history. The ACL and a server without members are refused as on any route.
- It names our users who are out. It compares states under our prefix, from the latest event that we name, through each message, to its current state. That costs what differs.

Those names only withhold, so they are not verified. They are saved in the commit that shows the first message, and are one more list among the unsettled restrictions, so no reader has new code.
With the names removed from the answers, both tests of a banned reader fail. A message need not follow a state that we know, as other early ones must where the history visibility was ever changed: that is most old rooms, and the witness has seen its state.
Sticky messages pass every test of the state, so they are not shown ahead.

A witness that hides a ban has our banned user read what it could have handed to them itself. Asking two witnesses would halve that trust, and double the requests. It is not built.

**A verdict if the witness dies.** The plan was to put each message in the spool too. That is a second write, and in a fork both sides have the same depths, so the spool would hand them to the room at once.
They are stored already. So the engine keeps one cursor, at the oldest without a verdict. When no reading or pull is under way it makes 32 of them pending, and the ordinary search takes over.

**Bridges.** A bridge reads the log, which has a second, hidden row where a message gets its verdict. For the rows of a reading it takes that one instead.
If a verdict cannot come, the early rows are released to it, or it would never have what its room's clients have.

**Notices.** The prototype made ten `limited` syncs in 43 s, and each cut live messages out of a timeline. Now there is one when the gap opens, and none until the reading ends.

**Receipts.** A receipt for an early message stood at the row of its verdict. That was a second later before, and is now minutes later, so it cleared the mentions in between. A test found that.

**A way back to pending.** A pending event has its stored parents made pending too. So one pushed message, or a head that a comparison named, drew in everything that had been shown ahead, back to the nearest change of state.
A test counted 20 where it expected none. While the reading lasts, a child now only waits for such a parent.

**Overload.** A message that is shown ahead is verified and written twice. On a machine that is short, the reading could keep the gap from ever closing. So it stops if the pull does not outrun the room.
That may not be enough. With forty servers and a surge of 45 s, four readings began, and the room was level 136 s after the surge. With readings turned off it was level after 35 s. Those are single runs, and the machine was busier in the first.
So no reading begins in a room that has been behind for 10 s. That rule has not been measured. Both runs broke `join` by late echoes, and no server passed 254 MiB.

**When to begin.** A rule by time would make the order of a timeline depend on how busy the machine is. So it goes by the witness's count of the events that we lack. 3,000 take a second or two to pull.

## The checker

It took a server for level as soon as a `limited` sync had passed the gap, so a server that never filled it under load would have passed. It now asks for an event of that server's own which descends from what it missed.
It still takes a message that only an empty `limited` sync has passed for a stall until the end of the run, 100 s in `all-back`. That figure is not judged.
To end it at the last such sync was tried and undone, since a gap that came before an event's parent then counted as having held it.

## Figures

Single runs on eight cores of a busy machine, without link-time optimization. The figures from before are from other days and seeds. Each run that ended kept every promise that it tried.

| | before | now |
|---|---|---|
| `deep-fork-short`, seed 64002: the latest live message | 5.7 s, and 15 s on busy cores | 1.7 s |
| the right state everywhere | | 5.8 s |
| `night-away-short`, seed 64001, 102,000 events: the user converses | 42 s for 150,000 | 2.1 s |
| the gap is filled; private memory | | 31 s; 101 MiB |
| `night-away`, seed 64004, a million events: private memory after two minutes of the fill | | 107 MiB |
| `all-back`, seed 64003: a user converses, median and worst | | 3.3 s; 5.7 s |
| the worst private memory | | 321 MiB |

`night-away` was stopped two minutes into the fill, so it has no verdict. Until then 99% of the live events were shown within 3 s, and one sync was `limited`. Changes of state are 0.7% of them.
In `all-back` the servers that had never been away or cut off had no `limited` sync, and showed 98% within 3 s while the last island came back. One returning server took twice the memory of any other, which is not traced.


## What stands in the way

- **Plain witnesses.** The newest spooled events could be shown in the same way, but nobody would name our users' removals. A `make_join` for each local user would show bans and join rules, and not the history visibility.
- **Closed rooms.** A witness could say that nothing which decides who reads has changed. Its word would then let readers in, which none does today.
- **The first 1.5 s after a restart** are the wait for peers to confirm our heads. The reading has begun by then.
- **Three sides.** One witness is read, and it passes on only what it has authorized.
