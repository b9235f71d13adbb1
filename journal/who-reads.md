# Who reads follows from a state

## The problem

Who may have a message follows from the state before it. Where we lacked that state, something stood in for it: the current state, the state at our join, an estimate, depths, dates, or two minutes of waiting.
Thirty-four such leaks had been mended one by one, and twenty-one more were known (W6, W18, W21 to W30, W84, W164, W165, W195, W207 and others). On a fresh seed, five of the audit's twenty stories still showed a message
to somebody who may not read it. Six places decided what a server was given, and five exceptions what a user saw.

## Options

| | result |
|---|---|
| Mend each case | What we had been doing. The rate of new leaks did not move. |
| Know or wait, everywhere | Showing nothing early fails 39 tests, and stalls a busy public room at every late parent. |
| After two minutes, give a redacted copy | Not built. Synapse keeps the first copy, so a slow gap would blank a message for good, and a timer would still decide. |
| Go by the [stored kind](told-states.md) of the state, with one exception for open rooms | Built. |
| The same, and a second exception where we have one user, since the giver's check was then about that user | Under full state it leaves W6 as it was, since the giver may itself be under partial state. Built only for a newcomer, as told below. |

## The choice

[view/readers](../crates/wade-rooms/src/view/readers/mod.rs) takes one `Basis` for an event, and answers from it for a user and for a server.

| the state before a message | our user | another server |
|---|---|---|
| derived or told | by that state | by that state, and redacted otherwise |
| provisional, or full before any witness is heard | by that state | by that state, for our users' events and their ancestors, and in an open room for all. Not if a removal or an ACL against it is pending or provisionally rejected. |
| unknown | waits, unless the room is [open](../crates/wade-rooms/src/open_room.rs) and they are joined by all that we hold | nothing |
| pending, and no ancestor is missing | as in the last row, if nothing that we hold removes one of our users or closes the room | nothing |
| unknown, and nobody can tell it | if joined, by the same join, at a known ancestor and when we took it in | the same, and redacted otherwise |

A pending message that nobody may read yet gets no row, so it comes into the timeline in its place once its state is known. One that has its row before its state, as beside our join, has a gap notice afterwards.

That deleted `unjudged.rs`, `closers.rs`, `early_readers.rs`, `hearsay.rs`, `assumed_members.rs`, `entry_times.rs`, and the guesses in `view/heads/tips.rs` and `view/removal.rs`. With nothing else changed, twelve tests of known leaks began to pass,
and 43 others failed because they demanded a guess or an early showing. Most now wait for the state, or have every peer deny it.

Showing a message early used to walk 64 ancestors and every waiting removal. In an open room it is now a few look-ups, and in any other at most 64, whatever the backlog.

## Wrong guesses

- **"Open" is not enough for a message from before our join.** A room that was `joined` and is now `shared` looks open to a newcomer, which does not hold the old setting. Three tests showed it a secret. So if the setting is from before our join
  and later than the room's creation, a message within 2,000 generations of it must follow an event whose state we know. That is the one use of depth that is left, and it can only withhold.
- **"Closed rooms simply wait" broke the `join` promise twice.** A silent server's key kept a newcomer from reading at all, though we held every ancestor and could see that none was a ban. So a slow state is passed in any room.
  And in a restricted room of 240 servers at 300 messages a second, joined through a plain resident, the first message was read after 4.05 s, against 2.26 s before (one run each, on a busy machine). So while the state is partial,
  we have one user in the room and all history is shared, that user reads as in an open room. The check that the giver made was about that user, unless we have lost a disk.
- **A resident is a witness, so its state is told.** It can list a server that has left, which could then fetch everybody's messages (W18). Until a second witness is heard, a full state therefore counts as provisional towards servers.
- **"A server whose known members have all left probably has others" was a leak.** In the lab, with one change of membership a second, 17 of 1,750 servers had stopped getting the newcomer's messages after 110 s of partial state.
  So in an open room we went on sending to such a server. The simulator's seed 296 then gave a message to one that had truly gone. The two look the same until full state, and only one of the two mistakes can be mended,
  so the message now waits. A server that is still in gets it from whoever cites it next, or by gossip, and from us when the room turns full.
- **"A provisional state is good enough for our own users" leaked.** A forged ban of a moderator had her true kick of our user rejected, and the user read on (seed 2001367). Servers were already held to such removals, and users now are too,
  for the messages that come after one. Whoever can make that removal could as well forge one that partial state obeys, so it is no new way to stall a timeline.
  The same goes for a kick that is accepted behind a second user's join, which was added on our current state and so never learns of it (seed 185).
- **A message that was shown early in a participation that has ended is not read without its state.** In a deep room backfill only estimates that, so 103 messages stayed unreadable after a rejoin (seed 2001045). Such a message now gets a row of history like any other.
- **A message whose auth event is lost can never have a state.** To give nothing would keep it on one server for good. It is given redacted.
- **The known ancestor was to be found by a walk.** That costs as many events as are unknown, for each reader. It is inherited instead, and only the latest is kept, so a reader whose join is on another branch was passed over.
  So was one who joined while the state was unknown: in the audit's `liars`, such a user never got five messages that descended from their own join. A lost parent is no likelier to hide their removal than an older member's.
  So where the known ancestor does not let a reader in, their join in the guessed state counts if a walk from the message reaches it. A lie can put a join into a state, but not among the ancestors.
- **"Our users' events go by the state that we signed them on" was applied to our other users too.** In the audit's `clocks`, seed 7101, a user whose join had lost across a partition read a message from a user of the same server,
  three seconds before the gap was filled. Another server checks again before it shows an event, but after us nobody does. Our users now wait for each other's messages as for anybody's.
- **"Whoever joins later never reads a message whose state nobody can tell."** In the audit's `liars`, seed 8103, one invented parent so hid seven honest messages for good from two returning users, in a private room whose history had always been shared.
  What the lost parent could hide is a first stricter setting. But settlement already takes that risk for every later message, and so does a newcomer's history. So once a guess has settled, and we hold no stricter setting, whoever is joined reads it.
  We also weighed asking that their join descend from the message. That closes no leak, and its bounded walk would fail for whoever joins much later.

## Measurements

One run each, on three cores that were fully busy. The room is `lone-join`'s with 240 servers, made restricted, and the user is invited.

| time to speak | before | ruling 16, passing slow states | and the lone newcomer |
|---|---|---|---|
| through a plain resident | 2.26 s | 4.05 s | 2.35 s |
| through a Wade resident | | | 1.68 s |

The simulator passed 100 ordinary seeds, and 60 with `visibility,liar,quarrel`. With `visibility,join-rules,invented-parents,deaths` it failed 11 of 912000..912060, where the earlier server failed 5.
Five of the 11 were leaks, against two before. In each of the five the reader had joined through the hostile server, which was thereby a witness to the state behind its own invented parent.

## What it lets through

- In an open room a user reads on past a ban or a first stricter setting that has not reached us. So does a lone newcomer under partial state, where all history is shared, if a peer still sends us the message.
- Where nobody can tell the state, so does whoever was joined at the known ancestor. A harmless lost parent looks the same.
- Once that has settled, a later member reads past a first stricter setting that no witness in reach has.
- A witness that lies about the state across a gap opens the messages on that branch to a later user. `hearsay.rs` had caught some of that by dates. The witness could as well repeat those messages to them.
