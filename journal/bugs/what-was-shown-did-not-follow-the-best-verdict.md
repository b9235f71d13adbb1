# What was shown did not follow the best verdict

**How it showed.** As the simulator's largest class of failures, mostly with a rejoin during partial state or a liar. A rejected event stayed in `/messages`, or came
back there. An honest message that a lie or an estimate had hidden stayed hidden. A message that was shown early kept its guessed state for ever.

**The cause.** Adding to the graph, re-authorizing the log, re-authorizing history and backfill each withdrew and reinstated events by rules of their own. Each acted only
when it saw a change, and left alone the rows that it took for another's. Mending one story after another did not converge.

**The fix.** `is_to_be_shown` in [display.rs](../../crates/wade-rooms/src/engine/timeline/display.rs) decides. A verdict under full state counts most, then an exact state, then the rest.
Each path reports what it has found, changed or not, and nothing else can withdraw or reinstate. Backfill now also judges the rows that are shown already, gives an
early message its true state, and replaces its estimates when it reaches the room's creation or an earlier participation. A hidden row of history is looked at again
if what it cites is cleared.

Why a row is hidden is not stored. So where a peer may have disowned an event, history brings it back only on better evidence than it had before.

**The tests.** Those in [tests/display.rs](../../crates/wade-rooms/src/tests/display.rs).

**The cost.** The page that closes a gap works out up to 2,000 states on the room's writer.
