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

## PostgreSQL

It does not tell how much of its disk is free, nor, to a user without privileges, where its files are. On the same machine we measure its usual folder.
For another machine the operator must state the size. Any default would be a guess: too small a one stops every room of a large server at its upgrade, and too large a one protects nobody.
