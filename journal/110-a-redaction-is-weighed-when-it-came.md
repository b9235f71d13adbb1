# A redaction is held to the levels that were in force when it came

A demoted moderator can give a redaction old parents and old auth events ([095](095-what-one-hostile-member-could-do.md)).
Only the current state on its arrival gives that away, and we asked it only of rows written under full
state. Of two such redactions, a server in partial state applied one, for good, and backfill applied both.
The stories are in `wade-rooms/src/tests/latecomers.rs`.

1. *Ask only the state before it.* That is a function of the events, but lets a demoted moderator erase
   all history, which Synapse does not.
2. *Ask today's state.* Demoting a moderator would bring back all the spam that they had removed.
3. *Work out what the current state was.* Built.

A review knows the heads at each row, so it resolves them at each redaction that claims a moderator's power.
Backfill has no states. It hands the levels down from child to parent instead, and steps back one change
only on passing that change. So each event meets the newest levels that do not descend from it, whatever
depth it claims.

An honest redaction that crosses its sender's demotion in flight still depends on which came first, as in
Synapse. Backfill takes it as too late; a server that applied it serves the target stripped anyway.

We also gave clients the redactions that we did not apply, and clients apply whatever they are given.
Those are now withheld.
