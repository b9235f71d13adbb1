# One sender's order across a gap, for any number of senders

A gap that is closed by being told the state may be filled later, oldest first. Nothing in such an event says
that it leads to what we have shown, so we compare it with what its own sender has had shown. That was a map in
memory, which [the storm](009-the-baseline-in-the-lab.md) overflowed and which a restart forgot. A test with one
restart showed the latter at once.

What we weighed, without measuring:

- **Keep everything shallower than the gap out of syncs.** It needs no memory, but silences a lagging server, and
  one lie about depth would silence the room.
- **A sketch of fixed size.** Its collisions do the same, to senders that a liar chooses.
- **A row for each sender, written with each event.** Exact, but a random write on the path of every event.
- **The same rows, written behind.** We chose this.

Nothing is noted until the first *leap*, an event placed before its parents. Then the senders of the last 8,192
rows are kept in memory and filed in key order, and after a restart they are read from the log again. One event from
beyond the leap overtakes all that the gap can hold, so a sender's row is rewritten once for each gap, and is
otherwise only probed, once a batch. Only an event that is shallower than some leap is looked up.

The comparison rests on depths and times, which are claims. A liar whose own shallow event is the leap can still
get its ancestors shown late.
