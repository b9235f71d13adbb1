# Which states may decide who reads

Since [ruling 31](derived-states.md) this holds only for states at and beside a join. The arbiter is gone.

## The problem

A state that we derived, a witness's word, a member's word and our own state standing in were all stored as "full". So a member's lie at an invented parent opened messages to later users (W32, W213) and
closed them to earlier ones (W31). With honest peers our own state, standing in across a partition, let a join that was about to lose read the other side (W33). `hearsay.rs` tried to find the difference again from timestamps.

## What is stored

Each event's record has its *grounds*, and one function sets them from its parents' (`engine/judge/grounds.rs`). Verdicts still go by the best state that we have. Who reads goes by `state_for_reading`.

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

## Words that our own graph speaks against

"Reading uses a told state as it was told" let a witness open too much. A moderator's server cited our only head and a withheld parent, and told a state without that head's `joined` setting.
No later event had a second parent, so the lie was inherited by the whole room. And in 4 of the seeds 912000..912060 (`visibility,join-rules,invented-parents,deaths`) a user read a message from before their join.
In two of those, the word that was taken had the reader's later join in it. In the other two the message was older than our join, so its parents were not sought, and nobody noticed that its author withheld one.

| Option | |
|---|---|
| Any word that ruling 9's guard edits is a guess | Not built. An honest witness omits a join that has lost, and as a guess that would let its user read (W33). |
| The word of a plain witness that lacks the parent is a guess | Not built. It cannot have derived that state, but then no plain witness could ever tell one across a true loss. |
| A word is a guess if it lets in somebody whom the known parents keep out, or whose join seems newer than the event | Built, in `view/told_states/doubtful_words.rs`. It uses depth and time, but only to withhold. |

Outside a resync and an open room, a witness is now also asked for the parents of its own boundary event.

## An entry of ours that seems the newer

A topic does not cite the one that it replaces, so ours was kept against a told one whenever it was deeper and later. In seed 1105 of `--twists greatest-depth` one server then differed for good:
the told topic was on a branch behind a lost event and cited later power levels, by which resolution orders first. The greatest depth had no part in it.
To resolve every such pair would let a member drop whatever a since demoted moderator had set. So resolution decides only if our entry's levels do not include those that the told one cites.

## When nothing is left to wait for

At first a message behind a lost parent was passed on after two timers: a minute of denials of the parent, and a minute of denials of the state, for each generation of its descendants.
With 36 such parents, or behind 28 waiting ACLs, it missed its test's time, and three tests were loosened. They are as strict again as they were.

A parent now counts as lost once the event's author and origin have themselves denied it, and eight requests, or one for each member, have brought nothing. The witnesses are then asked about both ends of that author's branch, all branches in one request.
If those in reach cannot tell, the branch goes by its known ancestors. A silent author still gets its minute, since it may only be restarting, and the parent may be a ban. Another server's descendant is left out, since that server had a state to build on.

## Old auth events whose state nobody tells

Such an event was *disowned* once eight ancestors had no state, and at most 64 were followed, one generation a round. So a true one with a long past was rejected for good (W49), and a forged one that the present state allowed stood for good (W172).
The fear had been a forger's endless chain. But an endless chain has no verdict on the earlier servers either, and what we fetch is held to a rate anyway.

Now the parents are followed without a bound, and nothing is rejected without a state. States are asked for only 1, 2, 4, 8 and so on generations back, so 100 forged ancestors take eight or nine rounds of denials.
The cost: a forgery on a chain of 1,000 stands for eleven rounds where it stood for nine, and the walk can overshoot into honest history by as many generations as it has come.
Until a state is told, a forgery and true levels that lost a race look the same, and both stand on their auth events.

At first each round waited out the minute of denials after which an event is set aside. But to fetch parents decides nothing, so they are now followed once the witnesses and three servers have denied the state.
To make what cites the event wait instead would let any member hold up a latecomer's room with an endless way, and would stop no forger: on an invented parent the forgery stands everywhere (P8).

So the state is flagged as interim meanwhile. To flag it for as long as such an event is listed would be simpler, but one honest lost ancestor would then flag a room for good.
The flag ends once the peers have failed to tell every state on the ways back. It returns with each further ancestor, and after a restart, when they are asked again.

## A wrong guess: servers that seemed to differ

With the twists `visibility` and `invented-parents`, about one seed in fifteen failed `converge`, and we blamed each server's guarding a told state with its own state of the moment.
Printing every server's state showed otherwise. In all four such failures of 912000..912060 the servers had one and the same state. The oracle had resolved with the true state behind the invented parent, which no disk holds,
and that old state drops joins and settings (P9). Its message then named a difference from yet another reading, which hid this.

Seed 913040 (`join-rules,quarrel,deaths`) was the server's fault. A kick's only copy was on a passive server in a closed room, and we asked that for its heads by `make_join` for the kicked user alone. Up to three members are now tried.

Once the oracle was mended, seed 214 showed a true split. Four honest witnesses had checked a guess, and one of them had corrected another state in the same hearing, after which the cross-check forgot whose word it was.
A lying witness then replaced the guess, and that passed for the state which had been checked. A state with a new source is now always checked afresh.

Two more came from new seeds. In 2001890 a witness was believed, in the cross-check, on the state behind its own invented parent, and added a forged topic that nobody could take out. It is now a stranger there.
In 2001500 a lie that kept a moderator in had probably lost by the common descendant at which we compare, while her forged ban on the same branch counted. A state with a moderator who has since gone is now compared by itself.

In 2002739 a stale state was harmless when one server took it, and undid a ban 44 s later, once other heads had been merged. A server that came to it after that kept the ban. The guard does depend on the moment,
and the cure for that existed: an entry that our state has lost to a supplied one comes back on any member's word. But it looked only for a fall back to the stale state's own entry. Here that had none,
and resolution had found the target's join in the ban's auth chain. Filling a guess from the known parents alone would be the same on every server, but would let the lie undo the ban on all of them.

## The last server that knows

In seed 2001200 a server joined on a branch whose root then died with its resident. It alone knew the states there, and it was also the one that gave the branch to the others.
They never asked an event's origin once somebody had denied the state, since Synapse denies the state before what it rejects, and a forger would tell one that suits its forgery.

| Option | |
|---|---|
| Ask the origin after 30 s of denials | It cures the seed, and lets a forger vouch for its own old auth event. |
| The origin stops citing a head that no witness can place | Not built. Its state would still differ. |
| Ask it last, and only about an event after our join that our present state allows | Built. A made-up state then allows nothing that the sender could not send openly, and ruling 9's guard has our state to hold it to. |

In seed 2002699 the last server that knew the state at a join died unheard, and the resident had left an invite out of it. A later member had that in its present state.
It is now asked at our head, and the old events that we lack there count as its word on the state at our join (`cross_check/by_present.rs`). It could have listed them there itself, so a liar gains nothing.
An honest one may pass on a lie that it was told, so this is done only while nobody but the source has been heard on that state.

## The moment of the word

With the twists `invented-parents,join-rules,quarrel`, 12 of the seeds 3100000..3100300 failed, and in five of them honest servers differed. The simulator takes seconds for a seed, so the rules were compared on the engine alone
(`tests/invented_parents.rs`): three servers hear one stale word at random moments of a random room, and then hear each other. Commit eaf87fdc has the rules that were removed.

| Rule | Splits in 309 rooms | |
|---|---|---|
| As it was | 22 | |
| Fill a harmful state with as little as will do | 21 | Removed. |
| Take from a peer a lost entry that has lost no race | 7 | Kept in `view/told_states/undone.rs`, where a guess then takes the peer's other such entries too. |
| Take every entry that has lost no race, even if we have lost nothing | 2 | Removed. Any member could put later changes into any state across a gap. |
| Take the word for the fork that it claims, and derive that fork's state from our graph | 0 | Removed. |

The last is the only one that is a function of the events, and it gives a member nothing that it could not get by citing old parents (P9). But a stale word then undoes a departed moderator's ban at once, which ruling 9 forbids, and four tests failed.
And a server that joined after the fork cannot derive it: seed 3100104 still split. The two demands conflict. A guard that goes by our present state depends on the moment, and one that does not lets an old fork do its harm.

The runs showed two plain faults as well.

- The engine replayed the guarded state onto the event's known parent once more. If that lay on a branch that had lost, this dropped the very entries that made the state harmless. That is probably what put users out of the room in seed 3100140.
- An old entry whose sender had since left counted as forbidden, and gave way to our present one. A server that heard the word before that leave kept it.

With those mended, and a second parent in half of the rooms, one of 309 still split, seed 61. The five seeds of the simulator passed, and on the next build five of the same 300 split again.

## One server decides

Seed 61 was no loser that a lie had revived. The word added nothing to the event's known parent, and that parent had a join which our own branch had dropped. The late hearer guarded against the *parent*: a true fork,
which the sender could have made by citing only that. Such a word is now taken as it is. The seed passes, and one test that demanded the guard there now has a word that adds something.

But the random test had one teller with one word. With a different true state of the room for each server, 4 of 209 rooms split (before that fix). No rule about the moment cures that, so some server must give way.
These ways were considered, and the first four were dropped by reasoning alone.

| Rule | Why not |
|---|---|
| Guard with the state of all events that do not descend from the gap | It is a function of the events. But a demoted moderator can add to those events at any time, and a ban on old parents would become an ancestor of the demotion. |
| Take, slot by slot, the later of two servers' entries | The same. |
| Take the latest common ancestors of the events that first merge the gap | Any member can move those back with one more merge, and so have messages rejected that the whole room has read. No true fork can do that. |
| Leave a guess out of every merge | Safe, but after an honest loss the branch's own changes would no longer race with ours as they do on Synapse. |
| All take the state of the most powerful member's server, the *arbiter* | Built. None of the 209 rooms splits. |

The arbiter is asked after 30 s, so a gap that closes costs nothing, and again at growing intervals for an hour, since it may correct its own state. It cannot replace the state at our join, change who reads, or take out what a known parent has.

- **A first version believed every arbiter.** A second reader saw that Synapse takes the state behind a missing parent from the event's origin, so any member could have lied to every Wade server through an honest founder.
  And one of two equals could have dropped the other's promotion. A plain arbiter, or one with an equal, is now followed only where ruling 9's guard would change nothing.
- **The engine filled the arbiter's state from the known parents once more,** in the next re-authorization, and so undid it (seeds 3100007 and 3100162).
- **The arbiter itself had been told a state at a head,** by a witness whose guess had settled and that gave it up a moment later (3100219). The others derived that state, and so never asked.
  A state that was told where we hold all the parents now gives way to the derived one, unless it has an event that our graph lacks.
- **A latecomer** meets such an event as one from before its join, where a witness's additions stand (2003689). It follows the arbiter there too, if peers have differed and no witness serves some parent.

### What is left

The simulator, with `--twists invented-parents,join-rules,quarrel`, shows far less gain than the engine's test. Each range was played once on each build, and a seed goes differently on each, so the counts are too small to prove much.

| Seeds | Failures at d993fb32 | At 5c0ff3da |
|---|---|---|
| 3100000..3100300, on which the rule was developed | 5, in all of which some server differs | 1, in which some do |
| 3200000..3200300, new | 10, and in 6 some server differs | 8, and in 3 some server differs |

In 3100011 several servers were not moved by the arbiter's state, probably because it lacked what a known parent has: the arbiter had guarded it late. That test and the guard conflict.
In 3200070 the server that differs is plain, and had the event from before its join. In 3200199 and 3200274 the difference is in a state at a dummy event that merges the gap. None of the three is traced further,
nor are a leak (3200174), an unserved and a hidden message (3200086, 3200213), and a passive server that was left joined (3200291).

Without an arbiter, A may lack a demoted moderator's ban that B has. To A, B looks like the accomplice of a forger. To B, A looks like a member that lies by omission. We offered that as a limit, and a second reader refused it:
B could drop the ban and break no promise, since any member can undo it by a fork (P9). It is ruling 9 that makes B keep it. So this stays a known issue.
The next step would be to go on down the ranks, with the guard, and to let a resident take back the state that it gave for a join.
