# Which states may decide who reads

## The problem

A state that we derived, a witness's word, a member's word and our own state standing in were all stored as "full". So a member's lie at an invented parent opened messages to later users (W32, W213) and
closed them to earlier ones (W31). With honest peers our own state, standing in across a partition, let a join that was about to lose read the other side (W33). `hearsay.rs` tried to find the difference again from timestamps.

## What is stored

Each event's record has its *grounds*, and one function sets them from its parents' (`engine/receive/grounds.rs`). Verdicts still go by the best state that we have. Who reads goes by `state_for_reading`.

| Option | Why not |
|---|---|
| Walk back to the nearest supplied state when reading | It costs a walk for each message and reader, and the walk's bound changes the answer. |
| Keep the unedited word only at the event that it was told for | Its children derive from the edited state, so W33 comes back one message later. The unedited state is carried down the branch until a merge makes the two equal. |
| Carry it beyond a merge that leaves them different | One lying witness would decide who reads the whole room, for good. Such a merge is unknown. |
| A new layout, and a migration | It rewrites a record for every event. The grounds follow the old fields instead, and only where those do not imply them. |

An older database does not say who told a state. Those at and beside a join count as told, since they were cross-checked. One across a gap that is still open becomes unknown at the first start.

## How a guess ends

Witnesses are asked before members, and are asked again afterwards (`wade-resync/src/fetch/witnesses.rs`). Their word replaces a member's whole. It still passes ruling 9's guard, but against our state
from just before the guess. Against the present one, the guard would defend whatever the member had brought in.

The ruling as first written, "unknown is inherited until a witness tells a descendant's state", has three holes. Each was found by reasoning, before any run.

- **It never ends in a busy room.** By the time that the answer comes, the descendant has unknown siblings, and the next merge is unknown again. So an unknown state records the row of its latest guess, and each event
  inherits the row up to which guesses are *settled*. Once the witnesses have been heard, whatever descends from all the heads of that moment is settled, and so are its merges with stragglers. Nobody may ever cite a soft-failed head, so its parents stand in for it.
- **Nobody can tell the state behind an invented parent,** and a founder's server has no witness at all. One such event would close a private room to every later member. So guesses are settled also if the witnesses cannot tell, or
  all stay silent for two minutes. That is safe against the lies that we know: an event that descends from all our heads truly follows every join that we held. It is not safe against a ban or a stricter setting that lies in the gap
  and that no witness knows of. The events between the guess and those heads stay unknown.
- **A witness that took a member's word would pass it on as its own.** A Wade server now says which of its states are guesses. Synapse cannot, so a member that deceives a Synapse witness deceives us.

The simulator found a fourth, in one of 120 seeds. A hostile resident invented a parent for its own message, and told a later state there. It was a witness, and was now asked within a second, so a later user
read that message. An author must have had its event's parents. If it denies one, its word on that state counts as a guess. With an accomplice as the author, a lying witness still succeeds.

**What a member gains by a settled guess.** Nothing that our own graph holds: the guard keeps every entry of our state. But it can leave out a ban, kick or stricter setting that lies wholly in a true gap, if no witness that answers knows of it.
Messages after the settlement are then read as if that change had not been made, until the gap is filled or a witness tells. That is how they would be read had the gap's branch never reached us. A witness that is
silent while another answers is awaited for one round only, since nearly every large room has a dead one. So here a timer does change the answer, against the ruling's first wording.

Whole lists are rationed, since any member can cause a guess: in a large room two every 30 s, and none twice. During a resync a Wade member still goes before a plain witness, or a join into a busy room would cost a hundred lists.

## Where no witness can tell

- **The loser of a race beside its winner (W68 to W70).** The old defence asked whether a correction would revive something that our present state forbids. It refused true corrections, and so was off before version 12.
  Now the two events' own branches are resolved, when the state is told and again when either arrives. A first version looked only at members' states, and W68 still failed: the losing promotion had made the liar a witness.
  A second ran in every re-authorization too. A known parent put the loser back, and the two took turns for ever; the random test of gaps and lies hung on it. It now runs once for each event.
  A third resolved the branches of all differing entries together, ancestors included, which drops what a since demoted user had sent. It now takes pairs, and only those of which neither descends from the other.
- **A state that omits its own parent's (W56, W57).** It is filled from every parent whose state is known, also one from beside our join, and also under partial state.
- **Levels from before our join (W209)** are taken to follow those entries of the state at our join that are both shallower and earlier. That is a guess from claims, and it can only keep an entry.
- **Keyless levels in an unreachable moderator's name (W82)** no longer get a stand-in if a plain witness denies them, since it rejects what cites them. A Wade witness's denial says nothing: it stores no keyless event, true or not.
- **A stale state (W67)** is not cured without a witness. A true fork from before a ban, and a feigned one, differ only in the withheld parent.

## What is left

With the twists `visibility` and `invented-parents`, 2 of 30 seeds end with servers that differ in one entry. In both, the hostile server is the resident, and the honest ones hold different states at its event and cannot prove each other wrong.
The likely cause is that each guards a told state with its own state of that moment. It has not been traced further.
