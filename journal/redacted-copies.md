# A copy without its content is taken, and the content is sought

## The problem

A signature covers only an event's redacted form, so anybody can remove the content and pass the rest on. We knew when
`chaos-short` broke `saved` on seed 21: one server of 19 held one message without its content. With direct pushes the
origin's own copy always came in the end. With gossip nobody pushes, and comparing heads does not notice. A member can
even do it on purpose, and be first everywhere. The worst case is a server ACL, which allows nobody once it is redacted.

## Options

None of these was measured.

| | |
|---|---|
| Take such a copy only once its redaction is known | The redaction usually descends from it, so neither could be added. |
| Refuse it in gossip | Then a push or a page of repair brings it. And spam that is redacted at once really does travel so. |
| Hold it back for a second or two | That only moves the race. |
| Have the engine note every such copy | No path could forget. But it does not know who gave the copy, and each page of backfill could set off a hundred useless requests. |
| **Ask the event's own server first, and keep seeking afterwards** | Built (`710e327`, `59d236b`, `86ef1c9`). |

## The choice

If a third server gives us a redacted copy of an event under ten minutes old, we first ask the author. Otherwise we take
the copy and note the search on disk. After a week it is made only daily. Each time the author fails, two other servers are asked, all in turn, and last those that have left since the event (W45): anybody's
intact copy will do, since the hash proves it. There may be 500 such searches for one sender and 10,000 in all. Any more wait on disk, and take turns. History and
members' names are not sought.

## What failed

The first version kept its search in memory for an hour and asked only the author. Going through every way in, I found
six in which a copy stayed redacted. The worst was a resident that redacted a topic or an ACL in its answer to the join,
since a state's digest covers only event IDs.

It also waited for the author inside the gossip stream, so an author that spoiled its own hashes and never answered
could hold up every hop. Now the stream goes on, and a slow author is not waited for again for half an hour.

An author's refusal was final once the search was an hour old. But nobody is asked while we are out of the room, so after a long ban the first answer counted, from an author that had yet to hear of our return.
The audit's `rewinds` (seed 110103) left three messages blank, probably so, since there a clock jumped by three hours. The hour now runs from our latest join too.

## Whether it still stands

Yes. A plain peer has no such defence.
