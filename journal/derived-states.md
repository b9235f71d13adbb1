# After our join a state is derived, and nobody's word

## The problem

Behind a missing parent we took a peer's word for the state, and guarded it with our own state of that moment. Servers hear the word at different moments, so they ended with different states.
Each split was mended by one more mechanism: [losers taken out, lost entries regained, stale guesses set aside, old heads outlived, and at last an arbiter](told-states.md#one-server-decides).
About one seed of the simulator in 300 still failed, and with invented parents in a quarrel about one in twenty. A timer also decided who read: a member's guess settled after two minutes.

## Options

| Option | Result |
|---|---|
| One more rule for the guard | Tried five times. The guard depends on the moment, so no rule makes it a function of the events. |
| Demand every parent | A prototype failed 4 seeds of 60, since later servers are not given a parent that only some hold. |
| A new kind of branch that is left out of merges | Not built. It needs a new type of state and a change to resolution. |
| Resolve the parents that have a state, and hear no word | Chosen. A prototype had 0 failures for 11 on the 240 seeds that it was developed on, and 6 for 12 on 240 new ones. Three of its four splits were disputes about the state at a join, which this does not touch. |

The state is then a function of the events held. When a parent is given up decides only how long a wrong state lasts, since the parent has its say when it comes.

## Choices within it

- **A derived bridge stores no state.** The prototype stored the resolution as if a peer had supplied it, and so had to keep the cross-check, the guard and the filling from parents away from it.
  Now only the absent parents are listed, and a re-authorization resolves the others afresh.
- **Only the event that lacks a parent is read by its known ancestors.** It has a ground of its own, which its children do not inherit. So no timer is needed to open the room again.
- **A parent that we hold is awaited,** and its child goes ahead only after the reviews that used to ask for a state, and only if the other parents allow it. Otherwise an honest long gap would withdraw messages and bring them back.
  Meanwhile the state is flagged and unknown for reading, and nothing settles. A witness that has the same state makes it known, or endless ancestors would close a private room for good.
- **A cut-off parent raises no flag,** though we hold it. A parent that was destroyed with a disk would otherwise flag the room for ever.
- **Any parent that cannot be stored is passed through,** and not only a keyless one. A reinstalled or denied server's last message would otherwise cut the room off, and have us join again each time.
- **A run of keyless events is walked in one go.** By way of the room each step waited for the key again: 82 of 520 joins were passed in two minutes.
- **Named events are placed only if our state allows them.** A first version placed all. A forged join on old parents then reset the state just as it would if it were pushed, but we had done the pushing.
- **Whether the room has built on a gap is asked of the witnesses' heads.** "A witness tells a state there" would let a member who has lied to a Synapse make us join again at will.
  "A witness wrote a cut-off event" would make every server join again when a witness loses its disk. Heads alone miss a room that has merged a message which we sent on our old state, so a cut-off change in the witness's state counts too.
- **The state at that join must be told.** A first version derived it, as after any short absence, whenever we held a state for its parent. That was the stale one, so the join changed nothing.
  The peers are asked about the join itself only after 30 s, which such a room now waits for.
- **Our last events are handed over first.** Nothing cites our old heads after the new join. A first version joined within two seconds, before repair had made [a Synapse that had purged their parents](bugs/synapse-dropped-messages-after-a-purge.md) fetch them, and those messages were lost to it.
  Now a resident that lacks a head of ours is sent a dummy event, and has a minute to take it. That event states a depth beyond the resident's heads: with its true depth Synapse fetched nothing, since it lay below the purge. To cite the old heads after the join instead would merge a stale state into the new one.
  That lost them still if another server's event was our head, or if the minute was not enough. Now any head counts. The dummy becomes a tip at the join, and repair offers it until the peer serves it.
  To put the join off until then would have let a resident that never takes it keep the room cut off.
- **One user joins again,** since the room still counts the others in.
- **An older database keeps its told states.** To derive them anew would cut off all that follows a gap which has expired. Its outlived heads are kept behind their bridges as if they were parents of the missing parent.

## The price

- A change of state with no way back to our graph never counts, until we join again. Events that it would have allowed are rejected meanwhile.
- In a room that is not open, messages behind a slow gap wait for the gap, where a witness's word used to let them through.
- If no witness answers, a member that shows only cut-off heads can have us join again through it, and so tell us a state.
- An event that lacks a parent and cites an old one is a true fork from there, and resolution treats it so (P9).

## What stayed

Guesses and their settling remain for a member's word beside our join, and for power levels whose content is in doubt. Without them one such word would close a room to all later members.
So does the guard on told states, since any member can backdate an event to before our join.

## A gap that is bridged twice

The events of a filled gap are tested again against the state before its first bridge. That bridge was sought by a bounded walk, and only if something had soft-failed since the later one, which left earlier rows hidden.
Now the way back from the outer bridge notes each inner one that it reaches. Changes of state are tested again too, and not only messages.
