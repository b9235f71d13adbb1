# A stripped copy counted as the event

**Found by** models that compared the content of servers' states, and not only their IDs.

**How it showed.** In a room with `invited` or `joined` history, an ACL that crossed a join was `{}` on the newcomer and cut it off.
Members had no names, and some were rejected. A redaction from an absence, or in a sync's gap, was never applied.

**The cause.** We stripped state events by history visibility, as Synapse does. The taker judged that copy, counted it as held, and never asked `/state`.

**The fix** is ruling 26. The engine notes each stripped state event as it is stored, so that no route can forget, and reads each older room once to find those that it has.
It costs a download of the state where only that has the content, and a backfill of each absence. Before room version 11 a returning server also gets the reasons of those redactions.

**The tests** are in `joining/stripped_state.rs`, and in `operating/upgrading/stripped_state.rs`, whose databases the faulty build wrote.
