# A second-hand key gives no power

## The problem

A key from a room's witnesses verified any event of a server that could not be reached. One honest witness could contradict a false key, but only if it knew that server.
So a witness could make up a ban or power levels in a dead moderator's name, in the state at our join, and nothing showed it. It could also speak as a server that nobody had met.
Synapse takes keys only from their owners and a notary, and drops the rest.

## Options

Only the last was built.

| option | what goes wrong |
|---|---|
| As Synapse: no key, no event | Without a notary, a room whose founder has died cannot be joined. And a join would wait for 2,400 owners. |
| Leave such events out, and flag the state | The same, whenever our own join rests on one. |
| Ask the owner or a notary before the room turns full | A dead owner takes 15 s to fail, and most old rooms have one. |
| **Let them count, and flag the state until the key comes first-hand** | Built. No join waits. |

## The choice

- A second-hand key proves a user's own membership or message from before our join. Nearly all of a large state is that, so the resync costs what it did.
- Any other event that it verifies is held as unproven, by the rules that were there for events without any key. Those are listed, and the list is the flag. A task seeks their keys from owners and notaries.
- A redaction counts as power, though it is no state. So does the authorizer's signature on a restricted join.
- After our join, it verifies nothing.

The verifier cannot know what descends from our join, since it runs before the parents are fetched, and a depth is only a claim. So it goes by why the event was fetched:
as history, as part of a told state, or as a parent of our join. That is stricter than the ruling for a message beside our join, which comes only by scrolling back.
It is laxer in one way: a witness can list a dead server's own membership that follows our join, and so have it stored.

`federation.trust_witnesses` was first meant to lift only the flag. But a federation without a notary would then lose every dead server's last messages, which it had before, and no setting would bring them back.
So it restores the earlier rules whole.

A server does not know that another has named it as a notary, and it signs only for keys that it has from their owners. So every server now asks its rooms' servers whose keys it lacks or holds only for the past,
five a second, and again after pauses that grow to an hour. Before, only large rooms were surveyed, and only once.

## What we saw

In `storm-small`, all twelve newcomers warned of power events under seven dead servers' keys. With a stand-in as notary none did, and no honest state was disputed in either run.
Those were debug builds on an overloaded machine, so they say nothing of the time.

## The price

Without a notary, a room that rests on a dead moderator stays flagged for good, and a server that dies before we have its key loses its last events here. Synapse would refuse such a room.
The same goes for a server that the operator denies. A change of state that we drop after our join for want of a key [still closes, and flags the state](attested-changes.md), if a witness has it.

## A leak that this uncovered

Seed 61000252 of the simulator showed a user messages from before their invite, among honest servers. A moderator had set the history visibility to `invited`, and was out of reach when a newcomer scrolled back.

We first thought that states were derived past the missing event. They were not: a witness was asked for the state after it, and listed it. But a told state gets our *present* entry in the place of each keyless event,
and the room was `shared` again by then. That suits a state of today, and is wrong for one of the past. Earlier builds took the setting on the witness's key, so they came to this only when nobody had a key.

| option | what goes wrong |
|---|---|
| Let a second-hand key verify a stricter setting | The leak stays where nobody has the key, and for a kick or an invite. |
| Use no past state that has a keyless event | A dead moderator's topic would hide history. |
| **Use none in which the substitute admits more readers** | Built. An event's ID covers its setting or membership, so it takes no key to compare them. |

A keyless kick or ban just leaves its slot empty. For a stricter setting, or an invite whose user has joined since, the state counts as one that the peer does not know, and backfill finds the next usable one by halves.
The price is that members' messages under such a setting are missing until the key comes.
