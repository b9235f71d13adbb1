# One way in for a peer's events

## The problem

Events came in by a dozen paths, each with its own checks. The signature check could be removed from five of them, and
the ACL from one, with every test still passing. `Unverified::vouch` was public, so one line got round the types.

And one odd event spoiled the body that it came in. serde_json refuses a `RawValue` in which an object begins with its
reserved key, so any Synapse user could make every `/state` fail. That refusal was also all that stopped a forgery:
an invite whose content did not parse was excused its signature, and then authorized by the ordinary rules.

## Options

| for the paths | why not, or why |
|---|---|
| A test for each path as it is | The next path would have none. |
| Move the key ring into `wade-graph`, so that the makers of `Verified` can be private | The crate of pure rules would then do I/O. |
| One function, a closed list of routes, and a lint against every other maker | Chosen. Rust cannot make an item visible to just one other crate. |

| for the reserved key | why not, or why |
|---|---|
| Drop such events | Synapse accepts some of them, so the room would split. |
| Pin an older serde_json | The refusal came with a fix for unbounded recursion. This was not built. |
| Escape the key where JSON enters, and unescape it where it leaves | Chosen. No type in between, ours or ruma's, ever sees it. |

## The choice

A `WayIn` names the route, the room and the sender, and `Verifier::check` is the one function that turns a peer's event
into a `Verified`. The route decides how long to wait for keys and whose word counts. The store and `wade import` have
makers of their own, which `clippy.toml` forbids everywhere else, and it does the same for `FullState::declare`. So
it is the lint that holds the line, and `cargo build` alone does not.

`security/ways_in.rs` matches on every route, and tries each with a wrong signature and from a banned server.

The rules were made to fail closed before the escaping went in: one test now decides both that an invite is excused its
signature and that it is authorized as a third party's.

We then planted the surviving bugs again, one at a time, in a build of `072d9dc`.

| taken out | what caught it |
|---|---|
| the signature check on gossip, on backfill, and in the key queue | that route's `refuses_a_wrong_signature`, which was shown the event |
| the same on the events beside a join | the same, and `a_feed_that_is_silent_or_forged_keeps_nothing_from_the_newcomer` |
| the same on a snapshot's chunks | that route's test, which waited in vain for the refusal |
| the ACL on gossip | `refuses_a_banned_server`, twice in two runs |
| the sync before an acknowledgement | `what_was_acknowledged_to_a_client_or_a_peer_survives_a_loss_of_power`, and the lab: `saved` was broken by one `power-loss` |
| the signature check on `/send` | the lab: `converge` was broken by four events of an `impersonation` |

The same lab run kept every promise with no bug planted. All were planted once more on a later build, and the same tests caught them.
The bugs in what leaves are under [one way out](one-way-out.md).

## What failed

The test of every route found at once that the join feed ignored the ACL.

Synapse 1.163 drops or redacts an event that has the reserved key below the top of its content, and can sign one
wrongly. We refuse to sign such an event, but accept a well-signed one from a peer, so there the verdicts differ.

## Whether it still stands

Yes.
