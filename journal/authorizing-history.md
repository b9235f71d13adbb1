# Backfilled events are authorized by their own states where those are cheap, and otherwise by the state at our join

## The problem

A server that joined during a forgery showed 37 rejected events in `/messages`, and in a run of 72 servers several
showed 175. Backfill checked events only against their own auth events, and a banned user who cites their old membership
passes that. The next check needs the state before each event, and history comes without states.

## Options

1. *As Synapse does:* ask `/state_ids` at each parent that a batch lacks, and work forwards. Exact, but a
   batch of 100 from a busy room ends in dozens of such parents, at 19 MB each.
2. *Ask Wade peers for differences.* Exact too, but they grow as the user scrolls, each is written into the
   trie, and plain peers would still need 1.
3. *Read the past out of the present.* A member event or a change of levels cites the one that it replaces.
   So the state at our join gives each of those slots a line of predecessors, and what was in force at an
   event is the newest of them with a smaller depth. It costs no request and writes nothing. Built.

4. *Work the states out forwards,* as for live events, from the room's creation
   or from a peer's answer. Exact and free if the page reaches such a point, and otherwise it is 1. Built later.

The third was built first (`0ca6d5a`), and remains for the pages that the fourth cannot reach.

## The choice

What the third forbids is hidden, and not rejected. It is an estimate, and a rejection would spread into the state.
Re-authorization goes over the backfilled rows again when partial state ends.

On 400 random graphs, which are nothing but forks and fights for power, it hid 185 of 11,998 accepted events, and showed
11 of the 36 that only the state before them rejects. A sender can fool it by claiming a smaller depth, but gains
nothing, since with old parents the same event is valid everywhere. A Wade peer also lists in its answer the events that
it rejects. If an auth event is forbidden and is in no line of predecessors, we ask for the state before it. A forged
chain of any length costs one request.

A user for whom the state at our join has no line was no member, whatever join their message cites. That join lost a resolution, as those
do that cross the closing of a room. This hides the few messages that were valid on its branch, and the many after the merge that were not.

### An estimate does not overrule the giver

Those 185 were true messages that had crossed a ban or a mute (W107). But Synapse serves no event that it rejects, and Wade says which it rejects, now to any asker. So a message in a page comes with its giver's word.
Where the estimate agrees, nothing is asked. Where it does not, a witness is asked for the state before the sender's first such message, and that decides. If no witness knows it, the message stays hidden.
Simply believing the giver would have cost no request, but would let a banned user's own server add to the history. A message that was shown under partial state, and that the estimate forbids once the members are known, goes back into the frontier and is judged the same way.

A message that the estimate allows and the state rejects is still shown if its giver hides that verdict. Only a state would expose it, and that giver could tell a false one.

### Passing it on

Ruling 16 gave no server a message whose state we had only estimated. So history died with the last server that had been there, though later ones held it (the simulator's seed 15).
Yet an estimated message has passed its giver's check. Where none of our users was joined or invited, that check shows it to have been shared, so it now goes to any member. That takes full state, heard witnesses and no stricter setting among all that we hold.
Fetching the state when a peer asks was the other way. It lets any member make us download 19 MB for each branch, and fails just when it matters, once the old servers are gone.

### Where an estimate will not do

Visibility was estimated too: we stepped the state back over each event, newest first, and asked a peer only at a change of
visibility. That treats history as a line. The simulator's `visibility` twist showed a newcomer messages that were sent under
`joined` on a branch *beside* such a change. A secret that has been shown cannot be withdrawn, so this must be exact.

Now each page and its stored ancestors, up to 2,000 events, are authorized forwards, and the row keeps the true state. In
a small room that covers all history before our first join with no request for a state.
It also goes on from any state that we know already, such as one of an earlier participation. For a long time it did not, because a `?` was evaluated eagerly. A state that we work out overrules a peer that says it rejects the event.

For an event that it does not reach:

- If history has been shared since the room was created, the estimate above decides. That is every event of a large public room, so scrolling there costs what it did.
  So it did if history had been shared for 2,000 generations before the event, which is a guess. By ruling 16 that now also takes a full state that shows no earlier stay of ours, since the giver then withholds whatever was not shared.
  The price falls on a room whose setting has ever changed: under partial state, and after a return, its pages cost states. The join's feed does not, since the resident checks each of its events.
  The ruling would let us go by whole copies in the first 2,000 generations too. We ask there all the same, since a state event reaches us whole by other ways, and a giver may not check.
  "Has been shared" goes by the state at our join and by the page, so it misses an older setting that lost in resolution. A short history is therefore [fetched ahead](bugs/a-stricter-setting-that-lost-was-not-noticed.md), and in a long one [the peer may be asked](bugs/a-long-history-hid-a-setting-that-lost.md).
- Otherwise a peer is asked for the state where the branch breaks off. If it joined too late to know, we read up to ten
  pages further back, [seek where its states begin](bugs/one-unknown-state-hid-all-history.md), and then try another peer. The event is not shown until its state is known.
  After an earlier stay only a witness may tell such a state, since we may hold content that was meant for another of our users.
  The answers are [kept for ten minutes](bugs/a-scroll-asked-for-the-same-states-at-every-try.md), since the next page needs most of them again.

A peer may also lack the content of history that our users may read, because its own may not. So the authors are asked for
whatever a page leaves redacted, and then the other peers.

Re-authorization applies both methods again to every row that has no verdict under full state. That includes earlier
participations which ended under partial state, however often the state at the join is corrected. Where visibility has varied,
the states that such a participation only assumed are asked for after all, since they decide who may see its events.

### A page's state that rejects the page

In a long history the state at a page was one server's word, and nothing ever checked it. In the simulator's seed 4003328 a lying resident left out members. So all their events in the page were rejected,
among them a change of the history visibility to `joined`. Honest messages stayed hidden, and a later server was given one by the older, open setting.

| | |
|---|---|
| Give no peer a message that its own state rejects | Not built. It hides the honest messages all the same, and leaks those of a member whom the lie keeps. |
| Ask a second witness for every state | Not built. It doubles the cost of each such page, which is tens of megabytes from a plain peer. |
| Refuse the page | Not built. Where honest servers do serve an event that we reject, no page would ever do. |
| **Ask the next witness if the states reject an event that the page gave as accepted** | Honest pages cost nothing more. The witnesses are asked in turn, and the last word stands. |

At first only five were asked, and the seed still failed: those were the liar, two that were down and two that could not tell.

A lie that rejects nothing in its page, such as an older and more open setting, is still not noticed. Nor is a witness that was out of reach asked later, and so one of four schedules of that seed still leaks.
The next step is to refuse a page whose states reject an event that we have accepted under full state, unless a second witness bears them out.

### An estimate that outlived the history

In seed 4001375 a server had fetched the room's whole history to check its state, and still withheld a hidden message, whose row had only an estimate. Estimates were replaced only when a scroll reached the room's creation.
The check now replaces those that it can. In a long history such a message is still given to nobody.

### Redactions (`095c127`)

A demoted moderator can give a redaction old parents and old auth events ([following synapse](following-synapse.md)).
Only the current state on its arrival gives that away, and we asked it only of rows written under full state. Of two
such redactions, a server in partial state applied one, for good, and backfill applied both.

1. *Ask only the state before it.* That is a function of the events, but lets a demoted moderator erase
   all history, which Synapse does not.
2. *Ask today's state.* Demoting a moderator would bring back all the spam that they had removed.
3. *Work out what the current state was.* Built.

A re-authorization knows the heads at each row, so it resolves them at each redaction that claims a moderator's power.
Backfill has no states. It hands the levels down from child to parent instead, and steps back one change only on passing
that change. So each event meets the newest levels that do not descend from it, whatever depth it claims.

An honest redaction that crosses its sender's demotion in flight is too late as well, and a server that has applied it
[takes it back](bugs/a-redaction-that-crosses-a-demotion-splits-servers.md).

## What failed

We also gave clients the redactions that we did not apply, and clients apply whatever they are given. Those are now
withheld.

**Most pages of a wide graph repeated what we had.** We went back from ten events of a frontier of over a hundred, and a peer answers with
the deepest ancestors of those. So each event that had been left out later filled a page by itself. The audit of `raid`, in which a
newcomer scrolls back through 63,000 events, took about ten minutes. Naming the hundred that had waited longest brought that to about two. We now [name them all](the-order-of-history.md#a-branch-that-a-page-leaves-out).

## Whether it still stands

Yes.
