# Large spaces, and silent servers in them

**The problem.** Four faults had one root: a bound or a choice of servers decided the answer, and nothing said so.

| seen | cause | now |
|---|---|---|
| A space of 300 rooms was empty after the join, for 24 s. | The first three servers by name were asked, and were dead. | The resident, the join's `via` and the moderators' servers come first. |
| Ten rooms showed as four behind 6,000 removed ones. | The bound counted whole events, removed ones too, in the order of their hashes. | It counts what is given out, keeps the first by the specification's order, and flags the space. |
| A space of 40 subspaces was left out by another server. | The answer counted only content, and outgrew what the asker takes. | The answer counts its JSON. The asker takes 8 MiB, since Synapse also sends each subspace's children. |
| Each look took 48 s for six rooms on a silent server. | Each room had its own 8 s. | The silence is remembered for a minute, or until that server answers anything. |

**No bound at all**, as on Synapse, would let a moderator have one request hold 64 KiB for each of any number of children. So it stays, at 4 MiB, about eight times as many children as before.

**Remembering a silence** hides that server's rooms for up to a minute after one slow answer. So only a failure that took over a second is remembered, and a refused connection, as in a restart, is not.
At first a server that was slow about one room alone lost all its later rooms: none of three was listed, and a look after that minute would have met the same room first. So it is now asked for its version, for up to 2 s, and an answer ends the silence.
Asking all children at once would also have cut the 48 s to 8, but on every look, and would let one client's request open thousands of connections. It was not built.

**Stands.**
