# The index files mentions

## The problem

[Unread counts are worked out when a user looks](unread-counts.md), from a room's last 10,000 events. That is 33 s of the Riverbend room's peak. In a room of 100,000
events with one mention near its start, a first sync counted no highlight and `/notifications` listed none. A user who kept syncing lost it too, after 100,000 rows.

## Options

Only the last was built. The figures for the others are estimates.

| | |
|---|---|
| Evaluate the whole backlog. | A night away is a million events to read and parse, for each user and after each restart. |
| Evaluate each event for each member when it is stored. | That was [tried before](unread-counts.md#options), and made sends 27 times slower beside 5,000 absent members. |
| Catch up in the background after a user's first sync. | That sync is still wrong, and the work is still users times backlog. |
| Ask the [Bloom filters](search.md) for the user's names. | A million events have 7,800 filters, and one in a hundred passes falsely, which is 10,000 more events to read. It grows with the backlog. |
| File only `m.mentions`. | Bridges and bots name people in plain text, and the default rules highlight that. |
| **File the rows that may mention one of our members.** | One look-up for each of a user's names, whatever the backlog. |

## The choice

The indexer reads each whole block of a log anyway, outside the writer. It now [files](../crates/wade-index/src/mentions.rs) a row under each of our members that its `m.mentions` lists, or under `@room`.
A message without that field is filed under each word that is the longest in a member's localpart or display name. That is one look-up in a hash set for each word, however many members there are.

The index only says where to look. The user's own rules then judge those rows as they judge the recent ones, so muting, ignoring, redactions and history visibility need no second code.
Whoever speaks has read what came before, so each member's last message in each block and thread is filed too. Without that, an answered mention would come back after a restart.
If the index is behind when a user looks, their counts are worked out again once it has caught up.

## Keywords, and no cap

At first only the newest 500 old mentions of each kind were read, and keywords not at all. In a test with 704 unread, a sync said 500. The cap is gone: the work is what the user was sent, and not the backlog.

| for keywords | |
|---|---|
| File them as names are | The indexer would have to follow everybody's rules, and a new keyword would find nothing older. |
| **Ask the Bloom filters** | Only users with keywords pay, for a hundredth of their backlog. A pattern is sought by the words that its wildcards cannot hide. |

A rule that leaves no word to seek, such as `*oo*` or a highlighted sender, has its whole backlog evaluated. That is slow and right, where skipping it was quick and wrong.

## What it leaves

- The filters know words. So in the backlog a keyword is not found in the middle of one, where the rules would take a letter beyond ASCII for a boundary.
- What an earlier version has indexed is not indexed again, since new relations would wait behind that for as long as the history takes to read.

## Plain messages, later

One unread message behind 10,000 notices was not counted. Bounding rows was the mistake: the bound is now 10,000 *notifications*, counted from the newest back.

| who would read the whole backlog, and never reach that | so |
|---|---|
| A user who wants only mentions | The walk is skipped unless an ordinary message, plain or encrypted, would notify them. |
| A user who has read everything, by receipts for the main timeline | Before such a receipt, or their own last message there, only the unread replies that the index lists are read. |
| A user in a room of bots' notices | 100,000 rows are read at once. The rest follows 3,000 at a time, each part waking the user's own sync for the next. So there is no task, and no work for somebody who has gone. |

No times were measured for this.

## Names, later

The specification dropped the three rules for names and `@room` in plain text in v1.17, and so has Synapse. We had kept them for bridges and bots, while announcing v1.20.
A user named `you` had 2,189 highlights after an outage. They are gone, and with them the filing of names that is described above. A user who wants that adds a keyword.
