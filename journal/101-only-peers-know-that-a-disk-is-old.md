# Only peers know that a disk is old

## The problem

A server put back to an old copy looks, to itself, like one that has been switched off. If it signs an
event at once, that event does not descend from its own users' lost ones, which breaks `order`. If it
answers at once, clients see the state step back. Comparing heads repairs the room within seconds, but
not before the first request.

## Options

- **Have `wade restore` leave a mark.** It costs an ordinary restart nothing, and misses every
  snapshot of a machine or a file system, which is how most disks get old.
- **Ask peers whether we have lost anything,** by the last event that we sent or acknowledged to each.
  That tells an old disk from a mere absence, so only an old disk would wait. But a plain peer cannot
  be asked it, and among plain peers the promise must hold too.
- **Treat every start alike:** get some peers' heads, and hold them before answering. Chosen. A plain
  peer shows its heads as the parents in a `make_join` template (ruling 10).

It happens at the first request for a room and not at the start. A server with thousands of rooms does
not call everyone at once, and a deadline cannot run out on a room that has not had its turn. A sync
with a token does not wait: if we accept the token, its holder has seen nothing that we lack. Nor does
a peer's request for our heads, or two servers that start together would wait for each other.

## When nobody answers

Waiting for ever would let a partition, or a room whose other servers are all dead, silence our users
after every restart. So peers get 1.5 s, and then we go on like any server that is behind, and say so in
the log. That is a real limit of the promise, and an operator who knows that the disk is old can raise it.
We ask six and wait for three, since in a graveyard some never answer.

Going on has a visible price, which we saw by switching the wait off: the user's first new message
was shallower than their lost ones, so the peer kept it out of its sync timeline as overtaken.
Peers now go by time as well as depth, and what remains is in 126.

## What it costs

In two runs of the lab with 17 small servers, 20 messages a second, and kills, power cuts and old disks
(a debug build on a busy machine), 53 rooms caught up after a start. The first request waited 0.09 to
0.79 s, with a median of 0.54 s, and a peer confirmed our heads every time. After a long absence from a
busy room the wait is as long as the fetching, up to 30 s. The full-size room is not measured yet.
