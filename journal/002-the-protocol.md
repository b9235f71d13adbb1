# Speak standard Matrix first

## The options

1. **A protocol of our own,** with a signed state root in every event. A join would be one proof,
   and a lying resident would be caught at once. But no client and no existing server would talk to
   us, and the Commons' 2,400 operators will not all switch on one day.
2. **State DAGs (MSC4242).** Every server computes the state itself, which ends the trust in
   `/state_ids`. It needs a new room version, is not merged, and still sends the whole state graph
   before the first message. It would not help the room that exists.
3. **The standard partial join** (`omit_members`), with extensions later for peers that announce them.

We took 3. The first version has no extensions at all, on purpose: it is the fallback that every
extension will need, and the baseline against which each must show a gain.

## What the standard protocol cannot give us

Found while building it, and each a reason for an extension later:

- **The state at an edge costs a whole `/state_ids`,** 19 MB in this room, however little it differs
  from what we hold. A wide graph has dozens of edges around a join ([006](006-edges.md)).
- **A newcomer learns of each speaker by a round trip.** Nearly every message in the first seconds
  cites a member event that we lack, signed by a key that we lack.
- **Nothing says whether an event has descendants.** So a joiner cannot be sure that it has the same
  heads as everyone else, only that it has the same ones once somebody cites them.
- **Backfill does not say what the history visibility was.** A change of it cites no predecessor, so
  scrolling past one costs another `/state_ids`.
