# Chunks from a swarm, sealed by one teller

A resident sent every newcomer 19 MB of IDs and then the whole state. In a storm that is gigabytes from a
100 Mbit/s link ([009](009-the-baseline-in-the-lab.md)), and a crash or a dead resident meant starting again.

A storm at a tenth of the size: 240 servers in the graveyard form, 40,000 events, twelve newcomers in two clumps
through two residents, 11 messages a second. One run each of the code of `1a63a04`, with the first two rows switched by hand.
The bytes include live traffic. The machine's load was over 200 on 32 cores, so the times say nothing, and all were 35 to 48 s.

| | sent by the two residents | their CPU | a newcomer received |
|---|---|---|---|
| one gzip stream of `/state` | 80 and 77 MB | 11.0 and 8.6 s | 14.7 MB |
| chunks, all from the resident | 50 and 48 MB | 5.6 and 7.0 s | 9.6 MB |
| **chunks from earlier newcomers** | 32 and 20 MB | 6.5 and 4.7 s | 9.1 MB |

The first two grow with the newcomers and the third need not: a resident must send one copy, and sends more only
when a relay is late, as on that machine they often were. The busiest newcomer sent 17 MB. With a resident killed for
25 s in the middle, all twelve had full state within 19 s and all five promises held. The stream stays, for plain peers.

## What a chunk is named by

A chunk is a subtree of the state trie, named by its digest. The manifest then costs a walk over a few hundred
nodes, and chunks are packed as they are asked for. Two tellers' checkpoints differ only where members have changed, so
what was gathered survives a change of teller. The progress of a resync is just the trie so far, and survives a crash.

I first meant each newcomer to get the subtrees of its own join. At two changes of membership a second, a third of 300 chunks
differ after a minute, and no relay would have those. So a teller keeps one checkpoint until 1,000 members have
changed, and sends the difference with the manifest.

## Why the teller signs it

I also meant the digest to be the check. It is not enough: an event ID covers neither the signatures nor the content, so a
relay could strip every display name, or spoil one signature, and pass. Nor could it hand a chunk on before parsing it.
A hash of the bytes in the manifest would have had the first newcomer wait until all was packed. A signature
on each chunk has none of these faults. The state is then the teller's word, exactly as a list of IDs is, and the
witnesses judge it as before ([084](084-a-second-opinion-before-the-first-use.md)). The price is that the two residents' swarms do not mix.

A stored chunk would also have kept a name that was redacted later, for good, since the newcomer never sees that
redaction. The manifest lists those events, and the newcomer strips them.

## Who draws on whom

There is no gossip about who has what. A teller names the five servers that asked before, and all fetch in the same
order, so a relay either has a chunk or soon will. Chunks wait in a file and not in memory, which lets the
download, the search for keys and the checking each go at their own speed.

## Left as it was

A witness that dies silently during our resync still holds it for 3 s ([121](121-every-witness-is-heard.md)). Asking at the manifest
would hide that behind the download, but would then pass over a witness that was only busy in the first second of a storm.

A teller has 9 s for a chunk. On an overloaded machine honest ones missed that, and once the next Wade server
was behind too, so the newcomer finished from a plain peer. What it had gathered was not checked again, but was downloaded again.
