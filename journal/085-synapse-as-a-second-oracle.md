# Synapse as a second oracle, and restating events for ruma

Ruling 2 says to follow Synapse, but our random graphs were judged by ruma alone, and held only
events on which the two agree. We knew of one difference in the rules. One is enough to split a room:
whatever cites the disputed event is disputed too, and any member can send such an event on purpose.

## The comparison

The model that grows random rooms can now ask Synapse, through a pipe, for auth events, verdicts and
resolved states. The engine then gets the room in a random order and must agree on every verdict and
on the state before every event. Synapse has to steer the growth. Had ruma grown the room, nothing
would ever have been built on an event that only Synapse accepts.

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

None was in resolution itself. With the mainline order reversed on purpose, 51 of 60 rooms fail, so
the comparison does see resolution. After the fixes 3,000 rooms of 60 random events agree; the test
command runs 1,500.

The first row is not as exotic as it looks. Once it was fixed the *ruma* tests began to fail, on rooms
of ordinary events: in version 12 a merge can leave a state with no join rules at all, and a member's
next change of name is then rejected by ruma and accepted by Synapse. We kept their seeds and gave
that oracle the default.

## Our own rules, or ruma's with a translator

With this many differences it was tempting to write the rules afresh. We kept ruma's
([003](003-the-language.md)), because nearly every difference is in how a name or a missing field is
read, and not in the logic. `Restated` rewrites an event, once and without context, so that ruma
finds in it what Synapse finds in the original: odd names get stand-ins that cannot collide, and a
missing join rule is spelled out. Two rules could not be reached that way and are ours: closed rooms,
and third-party invites.

## Where there is nothing to follow, or we do not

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
