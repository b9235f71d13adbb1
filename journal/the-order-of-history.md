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

The random test, `so_it_is_whatever_the_forks_and_the_clocks`, also found a hole in history and a state that was asked for without end. Both are in [bugs.md](bugs.md).

## What a first scroll cannot know

A page is given before the pages below it have been fetched, and in a room of millions of events it must be. If an event in it has a descendant that nobody has named to us yet, the page
is wrong, and nothing in it shows that. So a page [waits where there is a sign](bugs/a-first-scroll-showed-an-old-event-before-it-was-placed.md), but for no more than 2,000 events, since anybody can cite an
ancient one. A branch that nothing cites is likewise known only once a peer names it, which may be after the scroll.

Nor can a long backlog be told from ancestors that a member makes up, until it ends. Either a member can stop all scrolling for good, or some backlog is passed. We wait for eight minutes.

## Whether it still stands

Yes. In one of 1,000 of that test's rooms, which fork all the time and are joined several times, only scrolling showed that a row which the user had
passed belonged further back. That user sees each event once, and the next scroll has the right order.
