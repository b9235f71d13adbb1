# Events decide who is in the room, and no poll does

## The problem

A server can be wrong about its own membership in both directions.

- **Out, and counted in.** Resolution undoes a ban after the user's server has stopped listening. We had it ask the
  witnesses and join again, and one witness that was only behind had a veto. Five seeds failed so, among them 700001853.
- **In, and counted out.** A ban crosses a join, so the ban's server never pushes it to the newcomer. The user stayed joined at
  home for good in 29 of 2,200 seeds. The simulator counted those and passed them.

## Options

| | |
|---|---|
| A majority of witnesses, or ranking them by power (not built) | A poll is a second way to work out the state, and will differ from the first. |
| Push the ban (built before) | A newcomer may have the ban and not count it, since it is shallower than its join. |
| Let a removed server go on following the room | It would learn everything that is said after its ban. |
| **Keep listening, and show a removed server the heads that leave it out** | A record on disk for each removed server. |

## The choice

**A server that is out keeps listening** (`da60549`). It takes what is pushed for a room that it knows, and resolves it.
If that undoes a ban, the user is back in the same timeline, and nothing is signed. If the user's own last act was to leave, we sign a leave again in the same commit.
So we do if a kick that would still be allowed has [lost to a join that a resident kept](bugs/a-join-that-a-resident-kept-undid-a-kick.md).

**A server that is put out is shown why.** Whoever counted it in waits until every head leaves it out, which
[a merge](merging-forks.md) brings about, and then owes it those heads. The debt is on disk. The server may fetch their ancestors,
redacted from the moment that we saw it go, and nothing that we stored later.

A poll remains only for a room of which we have no record at all, after [a lost disk](lost-disks.md).

In a trial, 46 of 2,800 seeds ended with a removed user still joined before the rules, and 2 with them. As built, with the check made
a failure, none of 550 did. Two tests with Synapse in the room show that it ends with our state, and puts its banned user out.

## What failed

**A banned user can keep a head in which they are joined,** and would be shown ever newer heads while we waited. So the wait
ends after 256 events. A new branch earns its server newer heads in a public room, where it could join under another name anyway.

**In a closed room it earned nothing,** so an invited user whose join crossed their ban stayed joined at home, in 3 of 9,000 seeds. Now each ban or kick
earns its server our heads once, within the same 256 events after it. That is no more than a banned member could learn.

**Comparing heads leaked them.** Following a removed server's claim pulled from it, and a pull names our present heads (`1726793`).

**We owed heads to a server that had left by itself,** though it knows why it is out. It is now owed nothing.

**A removed server can lose the reason with a disk.** Its next push puts it back among those that we owe. A silent one stayed joined, in 3 of
about 20,000 seeds, so its next request for a state or a template does too. So does an event of its own beside its leave.

**Heads that it had been shown were no use to it after a rejoin.** It joined through a resident that had not heard of the kick, and a new participation does not count
old heads. So in a closed room a new join earns the heads again, still within 256 events of the removal.

**The only bridge between two halves of a room can be a banned server.** The founder banned it, let a newcomer in and died, and two others had joined through the banned
one meanwhile. A newcomer whom no member answers for four minutes now shows its heads to the servers that went in the 256 events before. They get them redacted, as if it had seen them go.

**After a rejoin, `/messages` had the first participation behind all older history.** A branch that left the trunk before the
first join led the second backfill past it. Such events are now handed to the earlier gap.

## Two exits that did not count

**A kick behind a bridge.** Under partial state a second user's join is added on our current state if its parents are slow. When they came, nothing was authorized again, so a kick among them counted only at full state.

| | |
|---|---|
| Authorize the bridge's descendants again (not built) | A second re-authorization, for a state that lasts seconds. |
| Keep the late parent as a head that we do not cite (not built) | It resolves the present with its own past until full state, and a later closing would put the second user out. |
| **Give the heads what the parent's state adds to theirs** | It only adds, so a lagging resident's parent undoes no ban. Topics and levels in the gap count too. |

The events between keep the states that they had, so their messages are still withheld from the user who was removed.

**A join that loses leaves nothing.** Shared history is closed to a user from where the state has their exit. But a join that loses to a join rule empties its slot, and the state is then as before they came.
They were shown the message that merged the two branches, and whatever came in the same turn (seeds 3100159 and 3100276 of `--twists invented-parents,join-rules,quarrel`).
A walk could tell before from after, for each event of each page. Instead such a user reads only where a state has them in, and loses the history from before a join that the room does not count.

## Nothing later

The wait for heads that all leave a server out was itself a leak. For up to 256 events it was given what led to them, redacted, and a redacted event says who spoke and when, and whom it invites.
A banned server could bring that wait about at will, by a rename that claims to be deeper than its ban. Such a head was also pushed blank to a server that had meanwhile joined again.

The wait had one purpose. A server does not count an event that is shallower than its join until something cites it, so we waited for a merge to show it.

| | |
|---|---|
| Wait only where the removal is shallower than the server's joins (built before, for closed rooms) | The server chooses its own depths. |
| Sign a merge of just the removal and its join (not built) | Every member would sign one, and each is a fork from old parents that the whole room must resolve. |
| **Freeze what it may have at the event that puts it out, and let it resolve that itself** | It deletes the wait, its record on disk and about 200 lines. A removal that is shallower than the join counts later, since the server must first look into its tips. |

The removed server already found such a branch, since it [brings a change that its own past cannot have had](merging-forks.md). But it could not sign the merge, being out by it, and without a merge
it counted a branch only where a bounded walk through its own history showed that to be a head. A newcomer lacks that history, and nobody gives history to a server that is out. It now counts what it has found itself.
A branch that a witness merely names still needs the walk, since an ancestor of our join can put us out when it is resolved with the present.

A server that we never counted in is shown the event that first kept it out, whether that came a moment or a year ago. In a public room that is its ban.

What is left: a server that joins a closed room again, through a resident that lacks its kick, holds that kick from its earlier stay and does not count it. And if the first event that put it out loses,
and a later one keeps it out, it is shown only the first. In both cases its user stays joined at home until the server gives up a join that nobody confirms.

## Whether it still stands

Yes, but for the wait of 256 events, which [is gone](#nothing-later). If every other server is plain, nobody shows us a ban that is shallower than our join, until an event cites it.
