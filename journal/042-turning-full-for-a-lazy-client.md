# Turning full must not cost a lazy client the member list

When a room turns full, the diff between its two marks is nearly every member. A lazy client wants
none of them, but the few that it has may be wrong.

It can have got a member in two ways: from the partial state, or as the auth event that a sender
cited. The second is easy to miss, and is the one that matters: a banned user's old join is in no
state of ours. So the crossing sync diffs only what is not a member, and then looks up in the full
state each member of the partial state and each member that the stay's events cite. Only those
that differ are sent. Citations are read from the events' summaries, without parsing JSON.

Measured on a room of 239,385 state entries, after 33,690 events under partial state, three
requests each, on a machine with a load average near 80 on 32 cores:

| request | time | answer |
|---|---|---|
| lazy initial sync | 2 to 7 ms | 16 kB |
| lazy sync across the correction | 250 to 490 ms | 13 kB |
| `/joined_members` | 1.1 to 1.4 s | 19 MB |
| `/state` | 1.6 to 2.1 s | 85 MB |
| eager initial sync | 1.4 to 1.9 s | 75 MB |

The crossing follows the traffic during partial state and not the members, and each device pays it
once. If resyncs stay long, the room could work out the corrected members once for all devices.

The large answers hold four bytes an event and read the events while they are written out. We took
the eager sync to be streamed because it used the same list as `/state`. The server's peak memory
said otherwise: 62 MiB after `/state` and 337 MiB after the sync. serde's `flatten` copies a struct
variant into memory before writing it. With a newtype variant the peak stays at 62 MiB.
