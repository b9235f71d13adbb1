# A bridge that is left out keeps its backlog, and a restore repeats nothing to it

## One start without its file

A start without a bridge's registration deleted its cursor and its saved transactions. If the file had only been commented out, five messages that waited for the bridge were lost, where Synapse delivers them.

| | left out by mistake | removed on purpose, and added again |
|---|---|---|
| Delete, as before | loses the backlog | right |
| Keep the cursor, as for an outage | right | is sent all that was said while it was removed |
| **Keep the cursor, and skip the time without the file** | loses only that run's events, as on Synapse | right |

We cannot tell the two apart, and the middle row leaks. The reader's rounds end at the edges of an absence. Within one, only to-device messages and changes of keys are sent, without which the bridge could not go on encrypting.

Saved transactions have the text of messages, and nothing revises them while they are not sent. So all is dropped at the first start after 30 days.

## After a restore

Events that came back from peers were sent again. The ledger now has a 64-bit hash of each event that a bridge takes.

As ordinary entries they would cost some 100 bytes for each transaction, for good, in a file that is read whole at each compaction while commits wait. So they have two files of 16 MiB that take turns.
Each line has the stream's position, by which we find those of a lost time. Only rows of the log are skipped, and only if they were whole: a correction, or a message that had come blank, must still be sent again under its ID.

## An outage that begins with bad events

Only the first two suspects were tried before each new event. If both were bad, the first new event after the outage was taken, and the outage's others followed it.
With over two suspects, news now waits for a whole round of them. A round for each event would make a run of n bad events cost n² attempts, each after a pause of a hundred rounds' length. So all that waits when a round ends goes on behind it.

A bridge that is well pays for that order once after each run of bad events. The next good message took:

| bad events, and the time of one answer | before | now |
|---|---|---|
| 3, 10 ms | 0.2 s | 0.2 s |
| 20, 10 ms | 0.2 s | 20 s |
| 100, 10 ms | 98 s | 137 s |
| 3, 200 ms | 0.8 s | 36 s |

Each is one run on a busy machine, with the message sent some 8 s after the bad ones.
