# A resident is brought up to date before we join through it again

## The problem

A user leaves, and comes back through a resident that has not heard of that yet. Their new join lies beside their leave, and state resolution decides between the two later. In a closed room the leave wins.
In the audit such a join got 200, and the user's next message got 403, 3 and 5 s later.

We had taken that join, and then patched the new participation: the leave was carried into it, cited by the user's next event, and outlasted by a second join that cited older auth events.
Each patch had cases of its own. A user showed as joined and could not leave (W53), full state undid a leave (W54), a message waited for full state (W137), and a join that had lost came back (W52).
Two more rules were broken nearby. Power levels were signed on one peer's word, and all that cited them fell with them (W59, W60). And the resident of a made-up rejoin could "correct" the earlier participation, while its true witnesses could not (W50, W51, W97).

## Options

- **Push our old heads before every rejoin.** It costs each a round trip, and a plain peer that has them all does not expect them (ruling 10).
- **Push only what is unacknowledged.** An acknowledgement does not show that the resident counts the event: it may have lost a disk, or a proxy may have answered.
- **Read the template.** Its auth events are the resident's membership, join rule and levels. If one is an event that we saw replaced or lose, or ours is left out, the resident is behind. Chosen. A rejoin through a resident that is up to date makes no further request.

A stale resident is pushed up to 50 events, and asked again for 1.2 s while the others in `via` and our last list of members are tried. Then the join gets 503 with `Retry-After`.
A minute after the first such refusal we sign all the same, since the room may have rejected what we hold. The old heads are then tips, and are merged like any fork.

### Citing only heads

The plan was to delete the rule that a user's first event cites their last one. That does not keep `order`. A message that crosses its sender's kick is soft-failed at the resident, so no template ever follows it, however well the resident is
informed, and the template is not stale. `messages_that_crossed_a_kick_are_followed_even_after_a_restart` is that case, and the audit's `descends` demands it. So the rule stays, and no longer guesses:

| the walk from our heads to the last event | it is cited |
|---|---|
| finds it | never |
| proves that it is no ancestor | yes, as it is a head, unless its branch would put the user out |
| cannot tell | only if that changes no state |

Under partial state "changes no state" can only mean the same join rule and levels on both sides. That can still be wrong if a moderator was removed in between. To wait for full state would be exact, but an unknown ancestry is not to delay a send (ruling 19).
What went is the second join (`send/returning.rs`), and the wait for full state.

Two cases still left a user's last event out. In a closed room a leave was never cited under partial state, so a user who came back by a second invite had their new messages before their old ones.
An invite that is dated after the leave lets them in again in any resolution under the same levels, so that leave is now cited.
And a message that had crossed a kick was left out if the levels or the join rule had changed during our absence, since the walk could not tell. The join now fetches that absence until the walk can, for up to 2.5 s from its request.
Holding the send instead would have been the same wait, in a second place. Only a longer absence is left.

### Seals

To derive states through a seal had been [tried and undone](bugs/a-seal-kept-a-correction-from-its-own-stay.md), because a made-up resident's correction then spread. So first the question was narrowed: about a sealed participation's states we ask only
the servers that were in it, and those of its `via` and moderators of whom its state knows nothing. Then a correction may spread among the events that already have a state there. New states are still derived only when the seal lifts,
and then that participation is authorized again and its states are put to the present witnesses.

## What each change gained

| change | rows |
|---|---|
| the handover | W52, W58, W177 |
| no second join, and no citing of a leave that would put its user out | W53, W54, W137 |
| the last event is cited only if the walk or the state allows | W62 |
| a rejected invite is a user's last event only if it descends from the one before | W205 |
| a carried exit is a head only if it wins its resolution | W55 |
| no power levels before the witnesses are heard | W59, W60 |
| only a sealed participation's own witnesses are asked | W51 |
| corrections spread under a seal | W50 |
| authorizing again when a seal lifts | W97 |

The handover was built and tested alone. The others were run together, and are told apart by which code each test reaches.

## What failed

- We first refused to cite a last event whose branch changed its user's membership at all. A user who joins after a leave that the resident lacked then lost the order of their messages. Only a branch that puts a joined user out is left to the merge.
- After the minute, a join is still signed beside what we hold, and can lose. Its user is then joined until the fork is merged, their messages count, and they can leave. That is what every server shows for a join that loses.
- Seed 749901 (W43) leaves a message of an earlier participation withdrawn at `0def56d0`. A random test of that story passed 150 seeds, and the log did not say why. Breakpoints on the old build did, since a seed goes the same way under a debugger.
  The lie had the message withdrawn, and backfill gave it a second row with its true state. The next re-authorization came by the first row, had only an estimate for that, and withdrew the second. An estimate now yields to a row with an exact state.
  The mistake lasted because of a second one, which ruling 16 had removed unnoticed: `known.or(*supplied.get(id)?)` returned early, so that a page forgot every state that we had derived ourselves.
- A told state is filled up from its event's known parents. Once that took any parent with a known state, it took sealed ones too, and a made-up participation learned the true room's name. Every reader of a parent's state must ask about its seal.
- A user's last event was the deepest in the outbox. But a spare join, which a second resident took while the first was slow, can come back after their first message and be as deep. It was then followed in place of that message
  (the audit's `forgery`, seed 7101). A join now takes a message's place only if it is seen to descend from it.

## What cannot be decided

We hold our user's message as a head, and across a gap an event whose told state has a closing of the room and a join, both with parents that we lack (W93). If those follow the message, to cite it resolves the present with its past, and the
closing undoes the join on every server. If they lie beside it, not to cite it breaks the user's order. We hold the same bytes in both, and may not delay the send. So the message is left out until a missing parent shows that it was crossed.
