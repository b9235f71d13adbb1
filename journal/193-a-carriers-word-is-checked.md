# A carrier's word is checked with the peer

A plain peer's answer to a transaction is not signed, so a carrier can report a delivery that it never made. If the room
then falls silent nothing points to the hole, and if it is longer than ten events Synapse hides it
([127](127-stand-ins-hide-a-hole.md)). Tutors, which go by heads, cannot be relied on for that.

Pushing everything twice, by a second carrier or later by the origin, is certain, and doubles what plain peers take in
or gives back all that carriers saved. Instead each peer has a second durable cursor: from there on we have only hearsay.
The origin goes round those peers and asks each, with `GET /event`, for

- every event of a stretch of up to 8;
- one in every 8, and the last, of up to 256. A run that is not asked for is shorter than what Synapse fetches itself;
- 32 at an even stride, from a random start, and the last, of a longer one.

A copy without its content counts as missing, since stripping an event leaves its signature good. What is missing, the
origin pushes, and for half an hour it leaves that peer to no carrier. One peer may be slow or lying, so the carrier's
other peers are asked next, twenty times as fast, and a second miss dismisses it for an hour.

Each question is a TLS handshake, so a server asks ten a second. By that pace, and not by measurement: a carrier that
drops an event for all its peers, a twentieth of the room, is found out in about ten seconds, and one that picks on a
single peer of 1,700 within a round, which is three minutes for one event and an hour and a half for the busiest origin.

What this does not give:

- Inside a stretch of more than 8, a carrier may drop events that nobody asks for. The peer fetches them when it is
  given their child, unless more than ten of its ancestors are missing at once, of whatever origins. That takes a lie
  that is both aimed and lucky, and Synapse fills such a hole when a user pages back.
- Synapse keeps a stripped copy even when it is pushed a whole one. That is found out and not undone.
- If the origin dies for good before it has asked, only the tutors are left.

Lies that are cheaper to catch have shorter ways. A carrier answers a commission at once, so one that is dead is replaced
after 3 s at most. One that takes commissions and does not report is replaced after 11 s, and one that reports that it
reached nobody is rested too. Whatever is not reported as taken, the origin pushes.
