# A room's share of the disk

A member could add 1,000 MiB of invented ancestors to a room each hour (W123), events without a key stayed for good (W124), and valid events had no total at all. A full disk stops every room and every login.

| option | why not, or why |
|---|---|
| A total for each member | [It stops an honest gap for good](what-a-bound-must-refuse.md), and names are free. |
| Refuse all federation below a reserve of free space | One room would stop all the others. |
| Refuse the largest room outright | A Synapse has one queue for us, so its other rooms would stop too. |
| **Slow the room that is large beside the free space, and only then stop it** | It needs no setting, and lifts by itself when space is freed. Of a disk of 50 GB, one room leaves 10 GB when it is slowed, and needs over a month more to be stopped. |

A server on a file system of 120 MiB was sent 160 MiB in one room. It stayed at 20 MiB free, another room went on, and it took the rest once the file system had grown. The build before filled it to the last byte.

None of the others was built. The size is an estimate from samples, taken every 5 s, and only once the whole database is over one room's share.
Several hostile rooms get a share each: ten leave a 41st of the disk.

## Ways round the share

A second reader listed every write that another server or a user can cause, and asked what bounds it.

| way | its rate | now |
|---|---|---|
| A member's messages for a device that never syncs | 64 MiB a minute, with no total | a share for each server |
| `send_join` and `send_knock` in a stopped room | 200 of 64 KiB a minute | charged to the room |
| The spool of a stopped room | 2 GiB in all, where a stopped room leaves about 1 GB of 20 | closed once the room is slowed |
| Events that a member lists in a state | 32 MiB an hour | charged to the room |
| Receipts in 20 invented threads for each invented member | some twenty times the room's own size | measured with the room, and charged to it |
| Small events at the 64 places that were sampled, and large ones between | the room looked up to a hundred times smaller | the places are secret |
| Our own users: events, rooms, backups, messages for devices, uploads | 10 MiB a second, and uploads up to 5 GiB each | a share for each user |

The rates follow from the limits. Each way but the listed events has a test.

## Users

What a user stores lies in some twenty tables, and their events in rooms that others share.

| option | why not, or why |
|---|---|
| Hold our users to the room's share | A user makes as many rooms as they like, and a moderator must be able to ban in a stopped room. |
| A stored total for each user | Every deletion, delivery and expiry would have to give it back, or an honest user is stopped after some years. |
| A fixed rate | It is too much for 20 GB or too little for a bridge. |
| Only a reserve, below which everybody is slowed | One user takes all the rest in half an hour, and with it everybody's uploads. |
| **What each has written lately, against the free space** | It is the rooms' rule with a decaying sum in place of a size, and needs no table and no setting. |

Only the last was built. With decay alone, free space would tend to nothing, with a time constant of 50 days for one writer. So writers are measured against the free space less a reserve.
At first nothing of that reserve counted, and the total stopped everybody (`444b8439`). No flood then got past it in years, but a second reader showed that an honest server with 900 MiB free fell silent after 64 MiB of talk.
So a sixteenth of what is free always counts, and a light writer is never stopped. In a model of 16 GiB, one writer gets a fifth at once, and leaves over 256 MiB after a year. A hundred leave that after a fortnight.
Requests are refused, and events are only counted: one small upgrade copies a whole state, but an admin's redactions are sent in the spammer's name and must pass.

Uploads have a stored total already, so that is measured against the free space. It is measured again after each mebibyte, since a chunked upload states no size.

One user wrote from eight connections for 35 to 45 s, with default settings, on a file system of 200 MiB. Another sent three messages a second, and then uploaded 2 MB. Each ran once.

| the flood | least free before (`d993fb32`) | the other user's failures | least free now | failures |
|---|---|---|---|---|
| uploads of 512 KiB | 0 | the upload | 110 MiB | none |
| chunked uploads of 45 MiB | 0 | 3 of 117 messages | 24 MiB | none |
| rooms with 1 MB of state | 0 | 109 of 149, and the upload | 167 MiB | none |
| keys in a backup | 0 | 80 of 147, and the upload | 140 MiB | none |

## PostgreSQL

It does not tell how much of its disk is free, nor, to a user without privileges, where its files are. On the same machine we measure its usual folder.
For another machine the operator must state the size. Any default would be a guess: too small a one stops every room of a large server at its upgrade, and too large a one protects nobody.
