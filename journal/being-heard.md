# A first message waits neither for a writer nor behind a crowd

**The final code has not run at full size.** It seems to help where a resident is starved, though the runs overlap, and not where a newcomer is.

## The problem

In [the full storm](where-the-time-goes.md) a newcomer's first message waited up to 2.2 s at its resident, and up to a second on the newcomer itself.
Both are short of a core just then, and their tasks run 0.2 to 0.6 s late. A join and its message take dozens of such steps.

## Method

Ten newcomers joined the full-size room at its peak within a second, through one resident, with ten founders. The lab and its servers shared six cores, under a library that
slowed their clocks eleven times and stopped each server once it had used its share. Other work kept the machine at a load of 90 to 250, so **equal runs differ by much**.
A figure is over all pairs of a newcomer and a live plain peer. Runs ended 5.5 s after the first join, and pairs that had not heard by then are left out, which flatters the slow runs.

| the resident has 0.8 cores | median, s | over 3 s | pairs that had heard, of 16,700 |
|---|---|---|---|
| `d8dbd7d2`, four runs | 2.6, 3.1, 3.2, 3.4 | 28, 54, 58, 76% | 16,700, 15,484, 14,137, 15,005 |
| sharing out early, which let messages overtake their joins | 2.4 | 40% | 16,532 |
| the same, and failing peers are left to the origin | 3.9 | 74% | 13,427 |
| sharing out early and giving way, with a fixed rate for those that do | 2.5 | 31% | 11,761 |
| `312f6c0d`: a message waits for all joins so far, and those that give way keep a share | 3.6 | 61% | 15,446 |
| the same without giving way, but sockets are looked at every four steps | 3.3 | 61% | 12,986 |
| **with both**, three runs | 1.8, 2.2, 2.5 | 3, 33, 27% | 16,700, 16,408, 14,977 |

| each newcomer has 0.75 cores | median, s | p99, s | the last first screen, s |
|---|---|---|---|
| `d8dbd7d2` | 1.8 | 2.7 | 1.7 |
| `312f6c0d`, in which a crowd of callers gives way too | 1.9 | 3.5 | 2.1 |
| the same, with sockets looked at every four steps | 1.7 | 3.1 | 2.0 |
| **and callers do not give way** | 1.8 | 2.6 | **2.9** |

That last first screen is not traced. A message now waits only for its own join, which came after all these runs.

## Sharing out before the writer

A coordinator must know that its delegates will accept a message, and who may read it.

| | |
|---|---|
| Once its signature holds, in an open room (not built) | A parent that we lack may ban a server and close the room. |
| The origin names the readers (not built) | That is 53 kB, which [once took 0.6 s](delivery-to-plain-peers.md#what-failed). |
| **Once all its parents have counted here, in an open room** | Built. They have the present power levels, and one has the sender's present join. Anything else waits for the writer, as before. |

In the first run the wait at the resident fell from 1.3 to 0.1 s at the median. But the resident's broadcast of the *join* was then the slower one, and messages overtook it.
Nothing but time had kept them in order. So a message now waits until its join is with the delegates. Waiting for every join so far gave all of the gain back.

Three smaller changes showed nothing above the noise, or were not timed alone:

- Consignments read the room's witnesses side by side, where each did so in its turn.
- A newcomer looks up the basis of its message once, and not for each of 2,400 readers. That was 14 ms in a profile.
- A coordinator leaves failing peers to the origin. Each of 720 took a cold peer's turn at its delegate.

## Giving way

Tasks run in the order in which they became ready. Incoming transactions, usual loads that we carry, EDUs and attempts at failing peers now wait in a queue of their own, and eight of them are ready at a time.
A second runtime would do much the same, but a connection would have to move there with each request. It was not built.

**What failed.**

- *A least rate of 2,500 steps a second* for that queue. By our estimate that is all that a starved server's async threads do. It now keeps a third of a thread.
- *The queue alone showed no steady gain.* A thread that always has a task ready looks at its sockets and timers after 61 of them, and tasks still ran half a second late. A shorter interval alone showed no gain either.
- *Having the callers for a newcomer's key give way.* Its own steps were no sooner, since they wait for a core and not for a turn, and the last callers had the key later.

## At full size

Seed 99101 ran once on each build, on the same twenty machines. The host took about 30% of three of them in the second run, and at most 14% of any in the first.

| | heard: median, last | late | first screen: median, last | full state: median, last |
|---|---|---|---|---|
| `d8dbd7d2` | 2.13, 3.40 s | 4 | 1.31, 2.3 s | 26, 57 s |
| `312f6c0d` | 1.94, **5.43 s** | **11** | 1.09, **5.3 s** | 23, **79 s** |

In the clump of twenty a message waited 0.04 s at most at its resident, against 0.15 to 0.37 s for most. Six of the late ones were on two machines, and were slow already before they sent their joins.
Whether that was those machines or the build is not known.

## What stands in the way

- **A newcomer's own cores.** In the first of those runs its message took up to a second from the join to the resident.
- **Shared lanes.** Two residents choose from fifteen detours each by itself, so in a clump of twenty about thirteen newcomers share one. In the second run the joins of three quick newcomers reached half of the peers only after 3 s,
  probably behind the keys of the starved ones. The residents could start from opposite ends.
- **A transaction that gives way holds its peer's link,** so a newcomer's join may wait behind it.
- **The delegates' floor.** Fifty joins and messages are 168,000 transactions of about 150 µs, and eighteen delegates make up to 30,000 connections of about 0.6 ms. A clump of twenty so costs each 0.6 s, and 1 s more if it is cold.
  With 1.4 cores to spare that is 0.4 to 1.1 s, in which the clump itself arrives.
- **Among strangers** a third of a newcomer's first seconds goes to the events beside its join, and a third to its own connections. Nothing here changes that.
