# An application service has a cursor, and sees what a sync timeline sees

## The problem

A bridge must be sent each event of its rooms once and in order, however long it is down and whenever we crash. The specification adds that a transaction
which is sent again must have the same ID and the same events. Whether an event concerns a bridge depends on whether any of its users is in the room, and
that is known only by matching patterns against our own members, of whom the Riverbend room has up to 20,000. And Wade shows events before it
has full state, and may withdraw them, of which no bridge knows anything.

## Options

Only the chosen ones were built.

**What is kept.**
1. *A queue,* as in Synapse: each event is matched as it is stored, and a down bridge's transactions pile up in a table. That is work on every event's path, and disk without a bound.
2. *A cursor alone.* A repeat would be made anew from the log, and a redaction or a withdrawal in between would change its body.
3. **A cursor, and the few transactions that are under way.** They are saved in one commit with the cursor behind them, and no more are made until they are acknowledged.

**Under partial state.**
1. *Hold events back until the state is full.* No forgery would ever reach another network. But the bridge would be deaf for up to ten minutes in a room
   where its users can already speak, and each room would need a cursor of its own.
2. *Send at once, and make up a redaction for what is withdrawn.* Today's bridges would act on it. But it would be an event that nobody sent, in the name of a real user, and
   a bridge that fetched it would find nothing.
3. **Send at once, flagged. Name what is withdrawn, and send the state event that stands instead.** A bridge then knows no less than behind Synapse, which says nothing,
   and its copy of the power levels comes right without a change to it.

## The choice

The reader follows the [index of changes](the-index-of-changes.md), and reads each changed room's log between two marks. For each room it keeps how many of the
bridge's users are joined in one state. Each row of the log names its state, and [a diff costs what differs](state-as-a-trie.md), so the count is moved from row to row.
That is exact for a backlog too: a bridge that reads a day late is sent just the stretch in which its user was there. A room that is none of its business costs
two marks and a diff for each look, and no event is read. The one cost in proportion to our own members is the first count, once for each room and run.

Transaction IDs follow the clock. Bridges remember the IDs that they have seen, and a counter would repeat Synapse's after an import, or our own after a restore.

A backlog goes room by room. Merging the rooms' logs by time would need a look-up for each commit, and no bridge that we know of depends on it.

## Whether it still stands

Yes. A transaction costs two commits, one to save it and one to remove it. These are single runs on SQLite, on four cores of a machine with a load of 55, so they are only hints.

| the bridge's users in the room | from a send to the bridge, median | a backlog of 20,000 messages | the first message after a restart |
|---|---|---|---|
| 1 | 18 ms | 1.8 s | 25 ms |
| 20,001 | 18 ms | 2.0 s | 542 ms |

## An internal error

A bridge that throws on one event answers 500, and so does one whose database is away. Both take an empty transaction. Repeating for ever let any member stop a bridge (W189).

| option | why not, or why |
|---|---|
| Treat 500 as 400 | An outage puts every event aside for up to an hour, and newer ones overtake them. |
| Put an item aside after a minute of failures | A member stops the bridge with one event a minute, and a longer outage still changes the order. |
| **Try the first failed item before each later one** | If it is taken there was an outage, and all keep their places. If only the later one is taken, the item is to blame. |

The first two were not built. The pause grows by 20 ms with each failure in a row, so that an outage does not copy its whole backlog into memory. A hundred bad events in a row thus cost 100 s.
An outage may begin with a bad item, so the first two are tried before each later one and while all is quiet, and all in order after a ping or [a long pause](bugs/an-event-overtook-others-during-a-retry.md). Which items are to blame is saved.
One item can overtake the others if the bridge comes back between two requests, or unannounced from an outage that began with two bad events.

### News after bad events

With more than two suspects, a new event that the bridge took would overtake the third. So all are tried first. Whichever is being tried when a bridge comes back overtakes those before it, so such a round
followed a pause of a hundred times its length. After three bad events, on which a real bridge spent some 180 ms each, the next good one waited 36 s. It had waited 0.8 s.

| | |
|---|---|
| No pause | In a busy room the rounds would follow each other all through an outage, and nearly every recovery would fall into one. |
| Probe with a made-up event | A bridge whose database is away takes whatever it ignores. |
| Send all suspects in one transaction | One bad item fails it, so it tells nothing. |
| **The first round at once, and then pauses of 3, 15, 63 and 100 times its length** | Built. An outage gets about three rounds more, all near its start. |

Only the last was built. Bad events that come together count as one round.
