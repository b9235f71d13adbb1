# Where ruma and Synapse disagree, follow Synapse

## The problem

Servers that reach different verdicts on one event split the room: whatever cites that event is disputed too, and any
member can send such an event on purpose. Most servers run Synapse, and our rules come from ruma. We first knew of three
differences:

| | ruma | Wade, as Synapse |
|---|---|---|
| A key and signature of small order | accepted | refused (`verify_strict`) |
| An event of exactly 65,536 bytes | refused | accepted |
| Adding or removing a level such as `ban` | also compares its default with the sender's power | compares only what is there |

Wade also asks for the authorizing server's signature on joins only, where ruma asks on any event that names one. The
third row reaches into resolution: see [state as a trie](state-as-a-trie.md).

To find the rest, we made Synapse a second oracle for the random tests (`a120a7c`).

The model that grows random rooms can now ask Synapse, through a pipe, for auth events, verdicts and resolved states.
The engine then gets the room in a random order and must agree on every verdict and on the state before every event.
Synapse has to steer the growth. Had ruma grown the room, nothing would ever have been built on an event that only
Synapse accepts.

The new generator sends what no client would. Before any fix, 56 of its first 60 rooms failed.

| | ruma | Synapse, and now Wade |
|---|---|---|
| No join rules, or none stated | nobody joins | the invited join |
| `m.federate` | `null` is open; a string voids every event | all but `true` is closed |
| Inviting or banning a stranger in a closed room | accepted | rejected |
| A member, listed user, creator or authorizer such as `@a:bad_host` | rejected | anything with a colon will do |
| `additional_creators` | ruma's grammar | its own: `@a:b:99999` yes, `@a:b..c` no |
| Power levels under another state key | compared with those in force | compared with nothing |
| Power levels without a state key | accepted | refused |
| An unstable event type that has a stable name | the same type, in levels and in state | another type |
| Signatures on a third-party invite | any, by a lax check | the first, by libsodium |
| A malformed key after the good one | voids the invite | is never reached |
| `third_party_invite: null` | an ordinary invite | refused |
| Redacting a `third_party_invite` that is no object | kept | removed, so **the event ID differs** |

None was in resolution itself. With the mainline order reversed on purpose, 51 of 60 rooms fail, so the comparison does
see resolution. After the fixes 3,000 rooms of 60 random events agree; the test command runs 1,500.

## Options

With this many differences it was tempting to write the rules afresh. We kept ruma's ([rust and
ruma](rust-and-ruma.md)), because nearly every difference is in how a name or a missing field is read, and not in the
logic. `Restated` rewrites an event, once and without context, so that ruma finds in it what Synapse finds in the
original: odd names get stand-ins that cannot collide, and a missing join rule is spelled out. Two rules could not be
reached that way and are ours: closed rooms, and third-party invites.

## The choice

ruma's rules, with a translator. We never built rules of our own. In these cases there is nothing to follow, or we do
not:

- In 4 of 3,000 rooms Synapse's resolution raised `TypeError`: it replayed a good third-party invite
  against a later invitation whose `public_keys` was not a list. It then has no state at all. We fail
  that one invite, and the script makes Synapse do the same.
- Synapse drops some bad events, such as a level that is a string, where we reject them. Both are
  counted as "not accepted", which gives the same states.
- Synapse parses an event whose *sender* is no valid user ID, or whose timestamp is negative. We dropped
  it at first, since ruma's types cannot hold it. Now the sender gets a stand-in on the same server, and
  ruma sorts by the times' ranks. Only a sender with no valid server name is still dropped: it has no keys
  to fetch. The corpus has none of these; the stories do.
- The auth chain difference is SQL in Synapse, so the script computes it from the definition.

### Requests are signed without ruma (`862376b`)

One bad event must never block its transaction. Reading ruma-federation-api 0.16.1 showed that it would, before any
event is looked at: to sign or verify a request, it parses the whole body as canonical JSON. One float in one of fifty
events fails the request, and the sender repeats that transaction for ever. serde_json's limit of 128 levels does the
same to our own deliveries, since an event that is just within it is beyond it inside a transaction. ruma also verifies
by the lax rule that ruling 2 excludes.

Synapse signs whatever JSON it has, with sorted keys. So `wade-net` builds the signed bytes itself: keys sorted and
strings normalized to 32 levels, and numbers and anything deeper left as the sender wrote them, which spares us
imitating Python's way of printing floats. We send exactly the bytes that we signed. Synapse does too, so an incoming
body is first tried as it is, and usually is never parsed for its signature at all.

### Tests against a running Synapse (`1fc0892`)

A small room's resync ends within milliseconds, so a test that joins and then looks has shown nothing about partial
state. Reading Synapse's log for the word would show only that it was partial once. Instead each server sits behind a
gate, a TLS proxy that can keep chosen requests waiting. With `/state_ids` held, the joiner stays partial for as long as
the story needs, on any machine. The same gate makes a partition (hold `/send` both ways) and fixes the order of a race.

The stories were first run with Synapse on both sides, before Wade could join anything. Whatever failed then was the
test's fault or Synapse's. That rehearsal found two things:

- Synapse ignores `ip_range_whitelist` for a peer named by its address, so keeping it on loopback
  takes a block list of everything else.
- An invite reaches the invited server twice: by `/invite`, and then in the room. If that server is
  already in the room and its user accepts in between, Synapse fails with "duplicate auth_events".

On their first run against Wade, ten of twelve passed. The two failures were that same race: Wade showed the invite,
authorized the join against a state that lacked it, and refused. It now joins through the inviter's server in that case, and
the story holds `/send` so that the race happens every time.

Each story runs with Synapse and with Wade as the host, in room versions 10, 11 and 12. The people are matrix-js-sdk and
matrix-nio, one of each on each server, and the checks read what the library has pieced together rather than our JSON,
since that is what a user would see.

### The first run of Complement (`bbaff4e`)

We ran Complement early so that the design of the join would not fight it. It ran without Docker, through its hook for
custom deployments, against a debug build. Its gomatrixserverlib was some months older than the one it names, so three
look-ups of a room version's properties were written out by hand. Four tests need Docker blueprints and are listed as
skipped. The table counts the rest.

| | pass | fail | skip |
|---|---|---|---|
| `tests/msc3902`, leaves | 37 | 19 | 6 |
| `tests`, top level | 44 | 43 | 2 |
| `tests/csapi`, top level | 55 | 49 | 2 |

The 19 are devices, typing, receipts, to-device messages and the two directories, none of which existed then. One of the
37, on signing keys, passed without our doing anything with them.

It changed three things.

**Leaving and coming straight back** began a new participation, and so asked for the whole state again, at the leave.
The mock serves it only at the first join's parent, and is right to expect that: we held every event since. If the new
join's parents are all in the graph, with states that are not assumed, and our state allows it, it is now an ordinary
event of the same participation and the first resync carries on.

**After a short page** of `/get_missing_events` we walked three events and asked again. But a page that is not full is
all that the server will give that way. We now walk 128. The price is single requests for that long, when a server holds
back a page and yet serves every event.

**`send_join` version 1** has left the specification, and we did not serve it. gomatrixserverlib falls back on it after
any 404, so our refusal during partial state reached its caller as `M_UNRECOGNIZED`. It and `send_leave` are served
again.

At that time we left these failures, because they test what Synapse happens to do.
[docs/clients.md](../docs/clients.md#complement) has the latest results.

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

## What failed

A room with no join rules is not as exotic as it looks. Once that difference was fixed the *ruma* tests began to fail,
on rooms of ordinary events: in version 12 a merge can leave a state with no join rules at all, and a member's next
change of name is then rejected by ruma and accepted by Synapse. We kept their seeds and gave that oracle the default.

One thing we found ourselves. Who must sign an event depends on its content, and a third-party invite needs no signature
from its sender. In version 10 a redaction strips `third_party_invite`. Our first draft chose the signers and then
checked the content hash, so a forged invite with that field added would have needed no signature, failed the hash, and
been kept in redacted form as an ordinary invite. Now the copy that we keep decides who must have signed.

## Whether it still stands

Yes. The test command compares 1,500 random rooms with Synapse.
