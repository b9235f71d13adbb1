# A history names events by a prefix, and keeps large answers as differences

A thousand servers at 125 messages a second show their clients 38 million events in five minutes, and
each final `/state` lists 75,000 IDs. Written out, that is 1.8 GB of timelines and 3.5 GB of states.
Histories from several machines must also merge.

Interning IDs as numbers would be the smallest, at about 6 bytes a mention. But every machine would
have its own table, so a merge would have to rewrite every record, and every observer would share one
lock. An event ID is a hash already, so the history keeps its first ten letters: 13 bytes a mention, no
table, and something that can be searched for in a server's log. Among a million events, 60 bits
collide once in two million runs.

A set of more than 32 IDs is named by its digest and written once, as its difference from a recent one
where that is short. A machine turns its instants into the leader's time before it writes, and records
how far off it may be. So no record depends on its file, and merging is concatenation.

A synthetic run of that size, with 1,050 servers, takes 930 MB. The checker reads it twice: once for
everything but syncs and deliveries, and once more to fold those into what each client believes. It
peaked at 1.4 GB.

Records are observations and never conclusions. The runner does not say "this join was excused" or
"this server converged", so `wade-lab check` can judge an old history by newer rules. That paid at once:
three of the rules in 072 were tried on histories recorded before they existed.
