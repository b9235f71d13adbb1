# What Complement found, and where we let it fail

We ran Complement early so that the design of the join would not fight it. It ran without Docker,
through its hook for custom deployments, against a debug build. Its gomatrixserverlib was some months
older than the one it names, so three look-ups of a room version's properties were written out by
hand. Four tests need Docker blueprints and are listed as skipped. `docs/complement.tsv` has the rest.

| | pass | fail | skip |
|---|---|---|---|
| `tests/msc3902`, leaves | 37 | 19 | 6 |
| `tests`, top level | 44 | 43 | 2 |
| `tests/csapi`, top level | 55 | 49 | 2 |

The 19 are devices, typing, receipts, to-device messages and the two directories, none of which
exists yet. One of the 37, on signing keys, passes without our doing anything with them.

## Three things in the faster-join tests

**Leaving and coming straight back** began a new stay, and so asked for the whole state again, at the
leave. The mock serves it only at the first join's parent, and is right to expect that: we held every
event since. If the new join's parents are all placed, on firm footing, and our state allows it, it
is now an ordinary event of the same stay and the first resync carries on.

**After a short page** of `/get_missing_events` we walked three events and asked again. But a page
that is not full is all that the server will give that way. We now walk 128. The price is single
requests for that long, when a server holds back a page and yet serves every event.

**`send_join` version 1** has left the specification, and we did not serve it. gomatrixserverlib
falls back on it after any 404, so our refusal during partial state reached its caller as
`M_UNRECOGNIZED`. It and `send_leave` are served again.

## Failures that are not a missing feature

We left these, because they test what Synapse happens to do, and ours is deliberate or as specified.

- `TestMSC4297StateResolutionV2_1_*` and `TestCorruptedAuthChain` wait for us to give up on a gap and
  take a peer's word for the state. We go on asking for the events.
- `TestUnrejectRejectedEvents` wants an early event shown only when it is sent again. We keep it, and
  show it when its parent comes.
- Two `TestOutboundFederation*` tests fail us for asking `/event` for a parent that came malformed. In
  one it is a version 10 event with a state key of over 255 bytes, which Synapse keeps as rejected.
  Since that run, so do we.
- `TestRestrictedRoomsRemoteJoinFailOverInMSC3787Room` wants a rejoin to fail when the only `via`
  cannot help. We also try the servers that we knew to be in the room, and succeed.
- `TestSyncOmitsStateChangeOnFilteredEvents` looks in `state` for an event that is in our timeline.
- `TestGetRoomMembersAtPoint` asks for the members before the create event, and we say none.
- `TestUnknownEndpoints` expects the federation API on the clients' port, and media.
- `TestRoomForget` leaves out `dir`, `TestRoomMembers` wants a join's body copied into its event, and
  `TestMSC4311FullCreateEventOnStrippedState` wants a timestamp in an invite's stripped state. These
  three would be cheap to humour, and are simply not done.
