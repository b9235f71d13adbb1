# Stand-ins share a room, and their connections

In a storm, 2,330 stand-ins talk to 70 real servers. Taken literally that is 2,330 copies of the room
and 163,000 connections each way, and a process may open 20,000 files.

**One copy of the room for each process.** What differs between stand-ins is only when an event reaches
them, and that is a function of where they are. Processes keep each other up to date with ordinary
`/send` transactions, to one stand-in of each. A private channel would have been a second protocol to
get right, and a single speaking process would not have spread the load.

Sharing must not flatter the server under test. So a delivery is recorded only for the stand-in that
really received it, and each stand-in fetches a newcomer's key for itself.

**Outgoing connections.** One pool for each destination would hide the cost of having 2,400 peers.
A connection for each pair does not fit, and closing the least used would put a TLS handshake in front
of every message from the long tail. So each origin keeps its own connection while the destination's
share of the budget lasts, and after that borrows the one that has been idle longest. A lone joiner
gets a connection from every peer, and each of 70 gets 100. A borrowed connection comes from another
stand-in's address, so a partition between a real server and only some stand-ins leaks once the
budget is used up.

**Incoming connections.** Once half the budget is in use, every answer says `Connection: close`.
Closing idle connections instead would race the peer's next request, and charge the lab's shortage to
the server as a failure. A silent dead server is a socket that never accepts, and costs one file.

Measured on the full-size graveyard room, with 300 events a second pushed for 30 s to 70 destinations
in a second process, on a 32-core machine at a load of 30: 21,000 deliveries a second took 2.9 cores,
8,983 files and 1.3 GiB. Nothing was retried, and the backlog, sampled every 5 s, was once 14,127 and
otherwise under 900. My first attempt put the 70 destinations in the same process, where the two
budgets together overran the limit on files: a budget is for one shard, and a process should hold one.
