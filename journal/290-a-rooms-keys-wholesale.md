# A room's keys, wholesale

The first full-size `storm`, on eight machines of 8 cores at `24a2a79`, collapsed. After 200 s nobody had full state. Each newcomer
stored 200 to 350 of 624 chunks in half a minute, and then one every five or ten seconds. The last twenty joins took 40 to 60 s.
A second run on the same seed did the same, until the lab's relays ran out of files.

The log said only how many chunks were done. It now says every five seconds how many are still to be fetched, await keys, or await checking.

## What it was

I first blamed the residents' uplinks, since all who had one teller stopped at about the same chunk. It was the keys.

- About 275 chunks need no dead server's key. The residents and founders had imported the room, so they had none of those
  keys. Only the six stand-ins among the witnesses could have them.
- Each other chunk searched by itself: its owners, three witnesses, and then all twelve, two queries at a time. Fifty newcomers made
  120,000 handshakes with owners, and some 17,000 searches at the same few witnesses.
- The machines were saturated, and a handshake with any stand-in took over 4 s, where a founder took 50 ms. That was the lab's fault, but a small
  server that is every newcomer's witness would do no better. So the queries timed out, and the chunk went on without its keys.
- Checking it then began the search again, for each batch, and held one of the four places for loading as long. That is the crawl.
- With 256 chunks awaiting keys, the requests that were in flight were no longer read. They timed out, and the teller was blamed.

## Witnesses first

A resync now asks for the keys of all the room's servers at once, 1,280 to a query. It asks three witnesses, drawn at random to
spare the residents, and then the others about what is left. A key on which two agree is taken. Owners are asked only for the rest, and
later by the survey, or when they send a request, for which a second-hand key still does not do.

That gives an attacker nothing. Two witnesses could always establish a key that its owner does not list ([080](080-whose-word-for-a-key.md)), and one
still counts only after the owner has had its chance. If the owner contradicts them, the audit follows as before ([120](120-an-owner-needs-a-witness-to-unsay-an-event.md)).

Keys in the chunks would have cost no query at all. But they would be the teller's word alone, and here the teller did not have them.

A join that cannot do without a key, and a resync, also ask again whoever timed out or said that it was busy. They had asked once, and a join's
last search queued behind all others.

## Still so

Wade passes on only the keys that it had from their owners. A join whose state rests on a dead server therefore needs some witness that
met that server, and waits for it if it is slow.
