# Speak standard Matrix first, and announce extensions in the key document

## The problem

A fast join needs things that the standard protocol lacks. But the [Riverbend Commons'](the-job.md) clients and servers
exist already.

## Options

Only the third was built.

1. **A protocol of our own,** with a signed state root in every event. A join would be one proof,
   and a lying resident would be caught at once. But no client and no existing server would talk to
   us, and the Commons' 2,400 operators will not all switch on one day.
2. **State DAGs (MSC4242).** Every server computes the state itself, which ends the trust in
   `/state_ids`. It needs a new room version, is not merged, and still sends the whole state graph
   before the first message. It would not help the room that exists.
3. **The standard partial join** (`omit_members`), with extensions later for peers that announce them.

## The choice

We took 3. The first version (`1c9a27b`) had no extensions at all, on purpose. It is the fallback that every extension
needs, and the baseline against which each must show a gain. Building it showed what the standard protocol cannot give:

- **The state at a boundary event costs a whole `/state_ids`,** 19 MB in this room, however little it differs
  from what we hold. A wide graph has dozens of boundary events around a join ([two verdicts](two-verdicts.md)).
- **A newcomer learns of each speaker by a round trip.** Nearly every message in the first seconds
  cites a member event that we lack, signed by a key that we lack.
- **Nothing says whether an event has descendants.** So a joiner cannot be sure that it has the same
  heads as everyone else, only that it has the same ones once somebody cites them.
- **Backfill does not say what the history visibility was.** A change of it cites no predecessor, so
  scrolling past one costs another `/state_ids`.

A plain peer must see nothing unusual, so each server must first know what the other is (`777012e`).

My first plan was a field in every transaction. That sends it to every plain peer for ever, and says nothing in a quiet
room, where the check after a join would wait 30 s for no reason. But we have fetched the key document of every server
whose event or request we ever verified, and we keep it. So it lists `"org.riverbendcommons.extensions":
["state_digests"]`, and only a server that lists it is sent anything new. If the list is out of date, an unknown query
parameter is ignored. With `extensions = false` we neither list, send nor heed it. Synapse takes the document as it is,
in the tests that run against it.

## What failed

`extensions = false` used to turn [repair](repair.md) off too (fixed in `92ee450`). Such a server could hold the same
events as the others and have another state, and the simulator had been made to overlook that. We considered asking for
heads only while we hold an old event that nothing cites. That needs a new index, and would still miss what a dead
origin gave only to Synapse. So every server runs all of repair, in its standard form, which waits 30 s. A separate
setting, `federation.repair`, lets tests play a server that never repairs.

## Whether it still stands

Yes. [docs/extensions.md](../docs/extensions.md) lists the extensions, each with its fallback.
