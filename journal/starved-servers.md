# Servers that get a fraction of their cores

## The problem

In two [storms](where-the-time-goes.md) the host took over half of one machine's time. Stand-ins there heard nothing for minutes, a newcomer there grew to 743 MiB, and deliveries were outstanding long after the load.

To repeat that on one machine, a newcomer is stopped and continued 25 times a second. As a fault of the lab (`5fe6c649`, removed) that left it far less than was meant on a busy machine, so a script did it. What a core is worth changes from minute to minute on a busy machine, so two
builds were compared *side by side*: each is one of two newcomers in the same run, on a core of its own, with the same share of it.

## The deaf stand-ins were the lab's

A machine's stand-ins run on three threads, and the 28 that were deaf are a third of its living ones. One stand-in took all other machines' events, 285 a second from 2,300 servers.
When it was half a second behind, each event lacked parents, and it asked for each parent once for each child. That machine's lab used 174 s of CPU in 182 s of settling, where most took 15 to 25, and a gigabyte more.
In the next storm every other machine's last complaint was that this one stand-in had not answered for 60 s. Its machine's events then reached the others late, and so did the events that they cite.

Now each origin has its own stand-in in every other shard, and a shard has eight such requests open at most. No server's back-off or pace was at fault: a peer that fails rests for an eighth of the time for which it has failed.

## What a starved newcomer did

With 0.66 cores it kept up, and was full after 64 s. With 0.3 it did not, and these showed:

| | now |
|---|---|
| Each chunk was checked behind the reads of hundreds of transactions, within its source's time. After 45 s the source counted as too slow, and a plain peer's whole state was downloaded beside the next attempt. | A chunk is checked at once, and outside that time. Transactions are sorted in a queue of their own. |
| Once full, it took its slow graph for one that stood still, and moved the spool into memory. Each page of the pull that would have helped then waited 10 s for the writer. | Events out of their turn get a fifth of the writer's time. |
| A new event passed the spool whenever the writer had a moment. Its parents were then fetched from peers, from the far end, while they lay in the spool: 4,000 to 8,000 were sought at a time. | A room that takes over 0.4 s for a page of its spool is *strained*. All that plain servers push is then spooled. Nothing beyond the spool's front is searched for, nothing is pulled, and no reading of the present begins. |
| Nearly every event came in a transaction of its own. | A strained room answers a small transaction only after 1.5 s, so the next is larger. Side by side, that alone brought full state after 90 s for 140. |
| Each event behind one that was shown early asked the store for twenty places: 12% of a catch-up. | They are remembered. |
| Each plain witness's list was compared by reading the whole state: 30% of the CPU in the minute after full state. | Only the first is. |
| It accepted every caller at once, overdrew the 2,560 connections of strangers, and closed those that had waited longest. | While 256 wait for our side of a handshake, the rest stay in the kernel's backlog. In a rush of 2,400 that took the lost callers from 988 to 547. And among over 1,700, a stranger's connection now ends with its answer, which has not been measured. |

Two newcomers with 0.27 cores each joined a third of the room side by side, at 300 events a second for 150 s. It is one run on a busy machine, and the second build also has cheaper live traffic from other work.

| | `74815e76` | with all of these |
|---|---|---|
| full state | 61 s | 61 s |
| behind by, 20 s after that and at the load's end | 73 and 104 s | 71 and 40 s |
| the most pending events | 14,000 | 5,400 |
| private memory | 250 MiB | 185 MiB |
| level | not a minute after the load | 10 to 20 s after it |

The storm on seed 99101 ran before and after most of this, on the same cluster and with much else changed. Half of its messages were visible everywhere after 0.76 s for 13.5, it settled in 22 s for 97, and no server
began to read the present, for 29 readings. The host took less of the second run.

`overload-seven-cores` (seed 64005) was level 34 s after its surge with one reading, and 32 s after it with readings turned off. So they no longer cost it minutes. Both runs broke `join` by late echoes.

## A crowded resident closed its busy connections

In the first full `storm-among-the-slow` (seed 99103) eleven newcomers were not full after 180 s. The room's graph lagged everywhere, behind events whose keys nobody could fetch, so each newcomer kept dozens of requests open at its resident.
With 1,680 other members that passed its 3,072 connections. It then closed those of whoever had most, which were the newcomers' requests, and never an idle one.
One broken request for a chunk ended a whole attempt. That befell 28 newcomers 197 times, and 21 began to download a plain peer's whole state beside the chunks.

Now a member's connection is counted apart while its request is handled, and a chunk is asked for three times before its source is given up. No storm has run on that. The lag itself is not mended by it.

## What failed

- **Checking chunks on the threads of live events** was slower still than among their reads: 2.4 chunks a second for 6, and full state after 85 s for 55.
- **Spooling alone.** Pending events fell from 14,000 to 1,300, and the room was no less behind. The few events that pass the spool, by gossip or because they must count at once, set off all the searches.
- **The outstanding deliveries are no measure.** A server that has shown the present puts the gap only into `/messages`, and the lab then asks it for each event singly. That took longer than the catch-up itself.

## What stands in the way

- **0.27 cores are about what 300 events a second cost** even so: a third for transactions, and the rest for the writer. Such a server gains on the room by half a second in each, and on a worse day by nothing.
- **Its user reads the past meanwhile.** To read the present would cost a server more than it has.
- **`raid` still breaks `join`** on eight busy cores (seed 84011, part of these changes). That run also broke `saved`: the invited newcomer held twenty honest messages and did not show them. It had spooled nothing. The cause is [a slow scroll](bugs/a-long-history-hid-a-setting-that-lost.md#an-invite-before-a-raid), which the earlier build has too.
- **Wade peers' streams are not spooled,** so none of this helps in `overload`.
