# A purged room of an old SQLite file is closed, and lost removals are made again

## Purges

The ledger has a purge, and the database, which somebody put back by hand, has the room. After `wade restore` we purge it again, since the backup still has it. A file that was put back may be the only copy,
so we only logged the room's ID, and showed it to its former members.

| | |
|---|---|
| Purge it all the same | Destroys what the operator may have put the file back for. |
| Refuse to start until the operator chooses | One room would stop the whole server, perhaps after an unattended rollback. |
| Load it, and check at each way in | Every reader, peer and bridge needs the check, and one that is forgotten leaks. |
| **Keep it out of the list of rooms** | Chosen. Nothing can find a room that is not loaded, and three queries change. |

A sync waits for a room that a membership names and that cannot be found, so the memberships move to a table of their own, and the ledger gives each user the leave from the purge.
Reopening has to be announced too. By the room's own marks a client has followed it all along, though it was told that it had left. So a join that is recorded anew after an exit from outside, and that is the very join which the state had, counts as a return.

## Redactions

We erased a redacted message again, but not redacted state of a shared room, since our state must have the content that our peers' has. We counted on the redaction to come back from a peer.
If it had reached none, the topic was back for good, and peers kept the redacted messages as well.

The ledger now names the sender, and once the room has caught up we sign again whatever has not come back. The reason is not kept, since the ledger outlives erasure.

That leaves the time until the room has caught up, which has no end if its peers are gone. We could show the content meanwhile, and so agree with peers, or erase it at once. We erase it: the redaction had been acknowledged.
The price is that our copy stays blank beside the peers' if the sender has lost the right to redact meanwhile. The log then names the event. What the rules read, such as power levels, is never erased, and waits for the redaction.

## State and rooms that clients keep

A sync can take back only what it names. We guessed five types. The ledger now notes each slot that one of our users first fills, at the cost of a row and some 100 bytes, and a lost token is given an empty event for each that is still absent.
The five stay for a loss without a ledger.

For a lost join we record a real exit, so that every kind of sync has it whenever we find out. Our first plan was a leave in the user's name, but that says that they have quit, and a peer's reminder could then no longer bring the room back.
So it is in the name of `@_server`, with a reason. It is not noted in the ledger, or it would undo the join in a newer backup.

## A join after a lost leave

If the ledger shows that our last user has left a room since the copy, no plain peer lets us catch up there, and her new join waited for that. We first ended the catch-up along with the exit. Its story passed, for the wrong reason:
the old state still counted her in, so the join was signed here, on that state. The story of a killed start, which had just been given its bans back, then showed a banned user's messages accepted in 40 of 40 rooms.
So the room goes on signing nothing. Only the join does not wait, and is made through another server, after which peers answer again.
