# Checking from outside

The lab and the simulator grew up with the server, so they may share its blind spots. We therefore checked the promises once more
with a harness that was written from the documents alone, without reading the server, the lab or their checkers. It is a throwaway
of about 1,300 lines of Python and is not in the repository: kept here, it would grow up with the server too.

**No acknowledged event was lost while a copy of it survived, no Wade sync repeated an event, no partial list passed as whole, and Wade's states always converged.
It found seven other faults, most of them after a lost disk.**

## What was promised

| source | statement, as it was checked |
|---|---|
| `saved` | In the end every server in the room shows every acknowledged message of a user whom nobody removed, with its content, on scrolling back. A running sync gets it too, unless a successor came first. A member is never refused. |
| limit 4 | Every message of a Wade user is pushed to Synapse or shown there. |
| limit 3 | A user is joined at home exactly if the room's state says so. |
| `join` | A join is answered in 3 s while its resident is up and connected. The first message goes at once. Full state comes. |
| `partial` | `/members`, `/joined_members` and `/state` are whole, refused or flagged. Only lazy syncs are flagged, they have no counts, and the flag is taken back. |
| `converge` | All servers end with the same state. A client's syncs and notices add up to it, with and without `state_after`. |
| `order` | No sync stream or scroll-back repeats an event. A sync shows each sender in order. A token stays good, unless it was lost with a disk. |
| transactions | A repeated transaction ID gives the same event ID and one event, across crashes. |
| ruling 13 | A restored server that hears no peer signs nothing. |
| ruling 12 | To-device messages arrive once and in order. Every server ends with the true device lists, and every client was told. |
| [encryption.md](../docs/encryption.md) | A one-time key is handed out once, even after `wade restore`. |
| ruling 8 | Logins, device keys, account data and uploads last once acknowledged. |
| [disks.md](../docs/disks.md) | A full disk answers 507, is still read, and needs no restart. Backup and restore overwrite nothing. Damage is neither served nor backed up. |
| [operating.md](../docs/operating.md) | No server exits by itself. The log has no password, token or message. |

## What was run

Five Wade servers on SQLite and one Synapse, with six users each. They talk in one encrypted room, are kicked and banned in another,
and every 20 s join a new room with 300 bans, which some leave and join again. All requests and answers are recorded, and a separate
program judges the record. Each machine logs twice a second which others it hears, so that limit 6 is judged from facts.
To show that the checks can fail we spoiled a clean record in 27 ways, and each was caught by the check that it was aimed at.

All runs but the last were of the commit "sim: let a passive server obey a removal that only it holds", before any fix.

| where | faults | messages | found |
|---|---|---|---|
| one machine | none | 718 | |
| one machine | `kill -9`, pauses, partitions | 2,034 | |
| one machine | old and empty disks, some while cut off | 2,736 | 6 |
| one machine | old disks, `kill -9`, pauses, partitions | 4,349 | 1, 4 |
| one machine, two faults at a time | restores, `kill -9`, pauses, partitions | 3,324 | 2 |
| the same | restores, `kill -9`, partitions | 2,672 | 3, 5 |
| the same | empty disks, lost keys, `kill -9`, pauses, partitions | 2,977 | see below |
| the same | old disks, `kill -9`, partitions | 3,606 | 1, 4 |
| six machines in three sites | power cuts, pauses, partitions (one of them one-way), three old disks and an empty one | 4,963 | 4, 7 |
| one machine, two faults at a time | restores, `kill -9`, pauses, partitions | 1,456 | see below |

On the six machines, 107 joins under load fell under limit 6. They took 0.14 s at the median and 2.3 s at worst. These are small rooms.

After faults 1 to 3 below had been mended, the same faults were played on the six machines again, at `8e56230`. The checker found nothing that the documents do not allow or list as a defect.

## What was found

[known-issues.md](../docs/known-issues.md) lists those that still stand, and [bugs.md](bugs.md) those that were mended.

1. **A hole in history after a rejoin** (limit 2). A server's only user left, and came back 12 s later. Thirteen messages from
   between never came, however often the user scrolled back. Another run lost three in the same way.
2. **A join that did not join** (ruling 13). A user left after the backup. Restored and cut off, the server answered their next
   join with 200 from its old state. Once it had caught up, it refused their messages.
3. **Caught up too early** (ruling 13, `order`). A peer showed a restored server that it had lost events. It called itself caught
   up while it still lacked most of them, and signed. A newcomer's sync showed one sender's messages 80, 81, and then 63 to 78.
4. **Stale device lists** (ruling 12). After an old disk that the server was not told of, its peers kept a device that no longer existed.
   After an empty disk they kept all the old devices and keys of users who had registered again and uploaded new ones.
5. **A restored room that looks local** (ruling 13). If no other server had joined when the backup was made, the server signs at once.
6. **A moderator's empty disk** (`saved`). Nobody can bear out a reminder, so the room is never joined again unasked. disks.md implied
   that, but no limit covers it. We later found that it is joined again, but only after the four minutes that silent witnesses are given.
7. **A silent name server** (`join`). The first joins on the six machines took 12 to 19 s, with no fault in force. Their names were in
   `/etc/hosts`, and they had no DNS. On one machine whose name server never answers, the first join takes the same 12.1 s, and with `federation.hosts` the wait is gone.

Seen, and within the documents: `/messages` often has one sender's messages out of order after a partition, a rejoin or a lost disk (1,344 pairs of 25,109 on the six machines).
That [has been mended](the-order-of-history.md) since.
Synapse acknowledges a backlog and then drops part of it: 130 of 1,122 messages in one run, all of which its own list of transactions shows that it was sent.

## Where the harness was wrong

- It took every reordering after `wade restore` for a violation. In two cases the earlier message was still in the dead process's socket,
  and reached a peer only after the server had caught up. That is limit 7. It now excuses a message that no other server had shown by then.
- It compared a client's sum of syncs with a state that it had fetched earlier. Joins that were never acknowledged turned up in between.
- It left the very first joins unjudged, as setting up. That hid finding 7 at first.
- It knew limit 1 for destroyed events but not for their descendants. Synapse had joined through a server that then lost the join's ancestors, and
  no Wade server showed six messages on that branch. The limit allows that, though Synapse then stays in a room whose other servers do not list it.
- One run took a server's key and then its disk, without setting `old_keys`. The server never showed 83 messages from the time of the old
  key, most of them other servers'. disks.md now warns of that.

## What was not checked

Large rooms and storms, and so relays, delegates and every goal. Hostile peers, wrong clocks and quotas (limits 5 and 8). PostgreSQL and
failover. Sliding sync, push, search, moderation, ACME, private rooms and history visibility. Real Olm: the encrypted payloads were random bytes.
Whether a removed user's event is *held*, and whether the state that all agree on is the *right* one, cannot be seen from outside.
