# Stopping a raid

Denying a server took a restart. A ban list needed a bot on each server, and could not stop an invite. And 100 messages outlasted their sender's ban by 15 s, at the price of 100 redactions.

## Reloading

Running the program again in place would reload everything, but it drops every connection, in the middle of a raid. So seven settings reload, and the log names any other that has changed.
All that can fail comes before the first change.

- **Denied servers** were a fixed list in a dozen places. They share one `Blocklist` now. While it has never had a rule for servers, a check is one atomic load.
  Two things had relied on its never changing: the counts of unread messages, and gossip's streams, which outlive the request that was checked.
- **The log's level** does not use the library's reloading layer, which takes a lock whenever a span is entered, and so at each poll of each task. Ours is asked once for each call site.
- **A bridge's** feed is dropped as in a crash, from which it already recovers. Its last commit may still be under way, so an empty commit goes between it and its successor. A bridge whose file is the same is left alone.

## Ban lists

| question | chosen | instead of |
|---|---|---|
| How is a list named? | By its ID, and a user here joins it. | An alias, which its server can point elsewhere, and which cannot be resolved after a restart while that server is down. |
| How is a change noticed? | The list's status is looked at five times a second, and all its rules are read again. | A difference of states, which misses a redacted rule. |
| What if a rule is `*`? | One that covers its author, this server or a notary is ignored. | Following it, and never hearing that it was taken back. |
| Is a listed member refused a template? | No. | Their server asks for one to learn our heads, and takes a 403 as a sign that it has been banned. |

A debug build on a busy machine had applied a burst of 500 rules 0.25 s after the last was sent, and one of 4,500 more after 0.66 s. One further rule held on another server after 0.16 s and 0.07 s.
Names and `*.domain` are looked up in sets. Other globs are tried in turn, for each event that is shown, so there can be 1,000 of each kind.

## A ban that redacts (MSC4293)

**This was [taken out](bugs/a-redacting-ban-that-lost-blanked-its-target.md) before any release had it.** Its code is in `e546351d`.

| option | |
|---|---|
| Write a redaction's row for each of the user's messages | No index has senders, so each ban reads the log back to the join. It misses what is backfilled later. |
| Look up the sender's membership for each message that is shown | Two SHA-256 and a walk of the trie, on everybody's path. |
| **Index the ban under a cheap hash of its user, among the redactions** | A ban is one row. A message that is shown costs an FNV of its sender and a bit of the existing filter, which was not timed. No new table. |

A message is covered if the ban is the user's member event now, or has counted and is not among the member events that the message cites. That goes by the graph and not by the log, so all servers agree, also on history.

Peers are still given the whole message. A stripped copy with no redaction to explain it makes a Wade server seek the content elsewhere, and the spammer's server has it.

With Mjolnir 2.0.2 on one server, a second had the ban 0.38 s after the command, and showed none of 100 messages at the first look. It refused the user's invites by then too.

## What stands in the way

- A client that does not know the flag keeps what it has. Made-up redactions could take that back, but need the list of messages that the design avoids.
- Unread counts that were cached before the ban stay until the room is read.
- The target's 5,000 bans on every server have not been run in the lab.
- A ban that is redacted loses its flag. Servers that had it go on hiding the messages, and one that joins later shows them. Only a new room version can mend that (MSC4298).
