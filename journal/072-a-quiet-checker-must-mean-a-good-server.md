# A quiet checker must mean a good server

Finding nothing is what a checker does when it is blind, so there are three outcomes. A run with no
violation is still inconclusive, and exits 2, if a fault had no effect or never ended, a server was not
audited or followed, a joiner was not probed, or the history has a hole. Each promise also reports how
much it judged and how much it excused.

Figures follow the same rule. What never happened lasts until the end of the run, and a message that a
limited sync skipped counts as shown only when that sync came. At first a server was left out of a
message's latency if any outage touched its wait, which gave a run with a 151 s stall a worst latency of
9.8 s. Now the outage is subtracted instead.

`partial` cannot be judged against one right answer, because nobody outside knows which events a server
held when it answered. Trusting its own flag would miss the very lie that the promise is about. So every
unflagged answer must lie between the state at the join and the state at the end.

The tests break an honest history in one way each. They passed at once, and were not enough. I then read
the failed requests and the excuses of three real runs under every fault, and found three things unreported:

- After an old disk, a server refused a sync token for some seconds, then accepted it once its new stream
  had grown as long. The client lost events without a sign.
- A server that joined again after an empty disk told its other members that they were not in the room.
- That join was excused from the 3 s, because the outage ended in the microsecond in which it began.

Last I changed one thing at a time in a real `smoke` history, 25 times in each of nine ways. It caught 222
of the 225. The other three removed the partial flag from a client's first sync, which hid inside an
allowance for answers in flight. One client's syncs come in order and need none.

The audit itself could flatter. Paging through `/messages` makes a server backfill, so it could fetch a
lost event while being asked whether it had it. Events that a server never showed are now asked for over
federation first, and a copy whose content does not match its hash is not held.
