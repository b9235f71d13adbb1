# A witness that is behind keeps a stray out

Open. At 7a4a8e4, three seeds ended with "the room counts a user in, and their own server does not". They have one cause, which
[248](248-the-sweeps.md) had met only when people were made to leave five times as often. The audit is right.

A user is banned, and their server, having nobody else there, goes. The ban then loses in resolution, because a concurrent event
removes its sender. Reminders ([241](241-a-server-that-does-not-know-it-is-in.md)) arrive as they should, to the end of the hour. But one witness
still has the ban and answers `make_join` with 403, and in `Remote::poll` one witness that disagrees ends the matter. That rule supposes
that the dissenter is ahead of the others, or will soon catch up. These are behind, and stay so.

| seed | stray | count it | bar it | vetoes | why the witness never learns |
|---|---|---|---|---|---|
| 700001853 | s1 | s0 | s2 | 18 | It is passive. Its user left and joined again before the leave had reached the resident. The late leave forks the room at s0, which undoes the ban. To s2 it is part of an earlier stay, and no head until something cites it. Nobody speaks again. |
| 700006822 | s2 | s0, s3 | s1, s4 | 20 | Both had been banned, and came back through s2, which had not heard. Then s4 banned s2's user. The two are a room of their own, and s4's word confirms s1's join. |
| 700012228 | s4 | s0, s5 | s1 | 83 | It made the ban, and was itself banned by s0 across a broken link. It is plain, so it cannot catch up to its farewell ([131](131-a-server-that-is-out-may-learn-why.md)), and every peer refuses it. |

Each witness's state is one that [the simulator](../docs/simulator.md) allows. The fault is that we let it decide for us. The user stays
shown as banned at home and gets nothing. We would expect a join by hand to mend it, but did not try.

| cure | |
|---|---|
| A majority | The first two seeds are ties. |
| Ignore a witness that the others say is out | Misses the first seed, and lets one liar strike off all the rest. |
| Tell a removed server of its removal | Worth having, but misses the first seed too, and other software will not do it. |
| Let a higher rank overrule a ban | The one to try. |

**By rank.** Keep `Barred` apart from a template that cites another event. The latter may be a kick, which a join would undo, so it keeps its
veto. A join cannot undo a ban: if the ban stands, honest servers reject it. So when the only dissent is `Barred`, wait and ask
again, as for a silent witness. Then go by a witness that counts the join, if in the room as we left it one of its users may unban and outranks every
user of each dissenter. In all three seeds that is the founder. Join through those that count it, and no others. With no disk we know no ranks, and the veto stays.

It is not built, since it changes whose word counts, and needs the reading that [302](302-a-peer-cannot-choose-our-rooms.md) gave the present rule.
A 403 may also mean a kick from a room that takes an invite, or an ACL, and the ranks that we remember may be out of date. Its tests should be the third
seed's story, and a witness of lower rank that replays the join of a user who really is banned.
