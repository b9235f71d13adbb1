# A hundred thousand connections in a process that may have 20,000 files

A storm has 1,680 live stand-ins and 70 real servers. The stand-ins lent each other connections, waited for them, and answered
`Connection: close` beyond about 4,000 ([052](052-stand-ins-share-a-room-and-their-connections.md)). Separate servers do none of that.

**Several processes** would each have needed a copy of the room, 650 MB and 20 s of CPU, and a way to be steered and recorded. But the relays are many
processes already, and hold a socket for each connection anyway. So a stand-in's end of it is now a *channel* in one Unix socket to its relay, with a
window of its own. Each pair of servers has its own connections, as many as Synapse would keep, and the lab holds no file for them.

What thousands of stand-ins would work out from the same bytes is worked out once: an event's signature, a key document's, a certificate's chain.
Each still makes its own handshakes, fetches a newcomer's key for itself, and checks the signature of every request.

| 20 founders at 300 messages a second, before any join, cores | the lab | its relays |
|---|---|---|
| before, with 330 connections to each founder | 3.0 to 3.7 | 2.1 to 2.4 |
| channels, with one from every stand-in that has spoken | 1.5 to 2.7 | 1.1 to 1.3 |

Other work took half of that machine in both runs.

**On one runtime the stand-ins stalled.** In a clump of joins their own schedule fell 4 s behind while they used 6 cores of 32, and their threads
waited half again as long for a core as they ran. I did not find which lock or queue it was. Each relay's stand-ins now have one thread, so
a packet wakes no other. On eight machines the schedule then slipped by under 10 ms through three clumps. I have not repeated that on one.

**Between machines** each connection was a TCP connection of the real network, 228,000 sockets on one machine of eight. Trunks are now bundles of
channels too, and send a packet each millisecond at most.

**One machine of 32 cores is not enough,** by arithmetic from these runs. A founder takes a third of a core before anybody joins, a newcomer 0.5 to 0.7 until
it is full, and the lab a quarter of the whole. I never had such a machine to myself, and did not run the whole storm on one.
