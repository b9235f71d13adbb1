# `/messages` has no event before its ancestors

## The problem

`/messages` used to read the log, which has events in the order in which we took them in. That is the real order only while parents come
first. They do not after a [message is shown early](showing-messages-early.md), behind a bridge, after a rejoin, or when backfill finds a branch
after its ancestors. We had mended three such cases one by one. A [check from outside](checking-from-outside.md) then found 1,344 of 25,109 pairs of
one sender's messages out of order, after partitions, rejoins and lost disks.

## Options

Only the last was built.

| | |
|---|---|
| Sort by depth, as Synapse does | It costs an index entry for every event. Depth is a claim, and one liar pulls everybody's down, which would mix today's messages with last year's. A busy room's sync is not in that order either, so `prev_batch` would not divide it. |
| Give each late event its place once, and never move it | An event may come before we can know that it is late: the path to its descendant is still missing. |
| Renumber the log | Sync tokens, receipts, search and visibility all rest on its numbers. |
| **Record the exceptions** | A room in which nothing came late has no record, and pays one look-up in memory for each event. |

## The choice

A row that has a descendant before it is *moved* to just before that descendant, and so in turn are the ancestors that then come too late. The rule
knows nothing of why an event was late. It needs only the parents that each row lacked when it was written, and 1,024 of those are remembered.
Rows that are moved before the same one are sorted by depth where the graph leaves a choice, and [the same rule holds among them](bugs/a-false-depth-put-a-late-message-before-its-ancestors.md).

**A row that moves past a user who is scrolling would come twice.** So each move has its stream position, and the token has the position whose order its page had. The next
page has the latest order. If a row has moved past the token since, the token notes where and when, and [that row is left out](bugs/a-scroll-passed-a-backlog-that-was-coming.md). After four such notes, or going forwards, it keeps its order instead. After each backfill a page is read again from its start.
History that is owed to us, and would be fetched unasked within 30 s, is fetched before a scroll begins.

**A token from a sync still divides events by when they came.** Otherwise a client that fills a gap between two syncs would miss a message that
belongs before the gap. But an event that no sync shows is also found by scrolling back from any later token, which used to miss it.

## What failed

Scrolling back after a rejoin hands old events to the gap before the earlier participation. If that gap had been filled further back already, they came before
their ancestors. They now stay in the later gap.

At first a scroll kept the order with which it began, except for moves among rows that backfill had just reached. When we had the simulator compare each
user's first scroll with the graph, 14 of 500 seeds had an event before its ancestor: a page that backfilled had read its first rows too soon. With the present rule none of 1,250 had.

The random test, `each_event_is_shown_once_and_then_in_its_real_order_whatever_the_forks_and_the_clocks`, also found a hole in history and a state that was asked for without end. Both are in [bugs.md](bugs.md).

## No page before its order is known

Five faults had one cause: a page was given while something that belonged in it was still to come. Each page used to look for signs in its own entries, so a sign that lay on the page before was missed.

| what was to come | now |
|---|---|
| A side branch that has entered the frontier; a parent that our own store or the join's feed lacks; an event whose key is late | The gap is *unsettled* below some row, and no page goes further. It is settled once peers' answers have come down as far as the rows had, after 2,000 events at most, or when the rest is lost. This replaced the search for signs. |
| The place of an old event that came as news | It is moved to just before the gap's oldest row, and again after each answer, until backfill reaches it. No page goes there. Before, a page that had it waited for up to 2,000 events, and was empty if that event came first. |
| An event between two that we hold | The later arrival goes before the first row that lacks a parent and is both deeper and later. That was done only while a scroll would stop at that row. |
| A branch that only the resident's heads lead to | The first scroll after a join asks for them, for half a second at most, unless another server has spoken since. So a busy room pays nothing. |
| A backlog that takes over eight minutes | The eight minutes count from the last event in it that a witness signed. A member can make up ancestors without end, but not those. |

For the old event we also weighed leaving it out of the page, but the token could not say later that it had been left out. Hiding it until backfill comes would have delayed by 30 s a message that only a slow clock made old.

We guessed wrong twice about seed 502 of the random test, the one of 4,500 whose first scroll was out of order. Settling a gap at any peer's answer did not cure it, and nor did waiting until the answers had come down far enough, though that
is needed for a long branch. Its late event had a row already, a hidden one, so it had never unsettled the gap.

### Two findings from large runs

**A first page skipped a message from just before the join,** in three of six joins among 1,750 plain peers and a Wade server with a thin uplink. That run was not repeated, so its cause is not known. Three ways to skip one are now closed:

- The message is on a branch that only the resident's heads lead to (`a_first_scroll_has_a_side_branch`).
- By reading, a full page that saw a missing parent was given all the same if backfill then failed, or took over 10 s.
- By reading, its key takes over 3 s. We took that for the likeliest, but could not make the old build skip one: it passed `a_scroll_does_not_pass_a_message_whose_key_is_slow_to_come`,
  with long pages and with pages of one event. It took a key that missed both tries of 3 s, as that test now has.
  A page now waits until the key's owner and the page's giver have answered or failed. An owner that has failed before is not waited for again.

**After a partition, a server that had joined during it lacked five messages for good,** and 1,200 came only by scrolling. We played it with three real servers and a scripted one, whose branch had 500 to 6,000 events dated before the join, 1,200 after it and
shallower, and up to 2,000 deeper. Eight runs in which the resident could get the branch lost nothing. With the resident down, and 40% of the branch pushed, 106 messages were in no scroll after five minutes.
They lay where the branch passes the join's date, and not its depth, so the five may have had another cause.

- Each old event that is pushed leads backfill to its parents, and the frontier silently dropped all beyond 500. Those now wait on disk.
- `min_depth` kept `/get_missing_events` from giving anything below our join's depth. So the shallow part was walked by `/event`, a round trip for each, until it was bridged and left to backfill.

With both mended, the same run had every message after 197 s, for most of which its scroll waited for the dead resident. Where only the last event was pushed, the syncs lacked 301 of the 1,200 before, and none afterwards. Each was run once.

### The audit's first scrolls

Three of fifteen runs had a first scroll with events before their ancestors. Playing the same three seeds again showed nothing. We guessed at a timeout, and paused servers during the final scrolls. One run of three then broke, though not for that reason.

A user had scrolled while her server was out of the room, so every peer refused. History went on past nine "lost" messages, from our store, and the gap was settled for good. Minutes later the server was back in, and a scroll asked for those
nine only once it had passed the 400 rows before them. So a loss now keeps its place. Each scroll that comes there asks once more, and one that is beyond it asks nothing.
To leave the gap unsettled instead would have cost that try at every later page.

Reading found two more ways, and a test shows each:

- A page with an event that backfill had yet to place was given whole if backfill took over 10 s. It now ends before that event.
- A server that lacks one branch answers with the others, and that branch was fetched only when the server had nothing else left.

### A branch that a page leaves out

A server gives the hundred deepest events that it has. So a parent that is not in its page is either older than all of them, or one that it lacks, and the page does not show which.

| | |
|---|---|
| Ask four other servers if the page goes 20 generations past an event without its parent (`0ba460fc`) | In a busy room honest parents lag as far, so every page was fetched five times. That cost 1.0 to 2.8 s of the first screen. |
| The same, but not for a page of 40 generations or fewer (`e86cdbef`) | Fast, and wrong in just the stretches that have most branches. Nor did it help if each server lacked a branch. |
| Give a page only once the next has come (not built) | It doubles the wait, and a parent that lags by two pages is still in doubt. |
| **Learn it from the giver** | A Wade server lists what it lacks, at no cost. A plain one is asked for those parents while its page is being verified. Only their depths are wanted, which their IDs prove, so no key is needed. |

A page is used only as far as none of its events can be an ancestor of one that it lacks. If that leaves nothing, the next server is asked, as when a server has no page at all. So the same patience applies:
an event is done without once all who were asked lack it, or have been out of reach for two minutes. A line of events costs no request, since every event in the page descends from its missing parent.

Four more ways to pass a branch came to light:

- A request can name a hundred events, and a busy room's frontier has more. Those that were left out were often the deepest. All are now named, in parallel requests, whose answers are merged into one page.
- An answer settled the gap even for a branch that had turned up while it was on its way.
- An event whose state the giver did not know stayed in the frontier, while its ancestors got their rows. That fits the audit's `crashes` with seed 7101, where a message that was already stored got its row 200 events too late.
  Backfill now stops there, until the other servers have been asked.
- When one server failed we turned to our store, which gave its events their places whatever else the frontier lacked. An old event that news had cited then stopped moving ahead of the scroll.
  That fits `outage` with seed 7101, where four stayed 260 generations too early. The store now passes nothing until the peers have been waited for.

### A late event whose parent is lost

In the audit's `proxies` (seed 7101) a server joined across its own ban, so every peer refused it history, and a scroll went on through the state events that it held. The ban came a second later, with a told state.
It got the next row, which is before all others, and its parent was a message that nobody would give. So no path led to its ancestors, and 16 of them stayed after it.
The same befell any branch that turned up after a scroll, if every server lacked its first event.

| | |
|---|---|
| Give the late event a later place | Rows only ever move back, and tokens rest on that. |
| Sort by depth after every page | A long branch would move the same rows once for each of its pages, though its parents are on their way. |
| Sort the 2,000 oldest rows by depth and time, when history goes on without an event | Built first. A second reader found two holes, and a test shows each: an ancestor with a fast clock stayed behind, and so did all beyond the bound. |
| Sort all rows, by depth alone | One liar pulls down the depths of honest descendants, and those then went before older history. |
| **Sort all rows by depth, and by time too above an event that is no deeper than its parent** | A row that is shallower than a child of the frontier goes before it, 512 in a turn. |

A scroll among dead servers goes on without an event in most pages, and a pass over all rows for each would cost their square. So a gap records whether any row has been put before a shallower one since the last pass, and otherwise makes none.

In `censors` (seed 8107) a server that was out of the room had gone past a hundred lost events, down to the room's creation. After a rejoin one page brought 77 of them. That settled the gap, whose goal was still
the row where the loss began, and a later scroll had those 77 after 284 of their ancestors. A page that ends deeper than the one before now leaves the gap unsettled until history is down there again.

Old events that had come as news were left out of that pass, since they have no row in the gap. Backfill reached them from our store while their descendants were still lost, and those then came before them, by way of the state.
That fits the audit's `outsiders` (seed 110105), whose records were gone. Such an event's depth now counts as reached, and the pass also goes over the rows that have been moved into the gap.

## What a first scroll cannot know

A page is given before the pages below it have been fetched, and in a room of millions of events it must be. If an event in it has a descendant that nobody has named to us yet, the page
is wrong, and nothing in it shows that. That user sees each event once, and the next scroll has the right order.

An event that is shallower than our join, and dated after it, is nearly always news from a server that lags, so it is not moved into the past. But its clock may be wrong. A page that has it
[waits](bugs/a-first-scroll-showed-an-old-event-before-it-was-placed.md) until backfill has reached its depth, for no more than 2,000 events.

A backlog that stands still looks like a parent that does not exist, and one with no witness's event like ancestors that a member makes up. Either a member can stop all scrolling for good, or some backlog is passed. We pass the first after 20 s, and the second after eight minutes.
The two can be told apart once a witness's event waits behind the gap: that witness has the backlog or a state, and will give us one of them. Such a gap stays open until the room itself goes on (W105), unless nothing at all comes for eight minutes, or dead peers would lock us out of our own history.
A page that passes such a gap says `org.riverbendcommons.incomplete`, which is true of either kind.
To treat every gap so would delete both timers, but a member could then hold each new scroll for over two minutes, with one invented parent a minute.

## Whether it still stands

Yes.
