# Beyond the bounds

Four bugs came from bounds that a long partition passes. This table holds others against ruling 27. It comes from reading, in part only of the lines that use a bound.
For wade-resync, wade-delivery and wade-federation it has the constants that cut a list short, in groups. Some of wade-rooms' have not been examined.

| bound | beyond it | keeps the ruling |
|---|---|---|
| the walks of `removed_senders` and `crossed_redactions` | there is no bound now | yes |
| the tips that may be overlooked heads, the changes of name in a stay, the members that show how long a server has been here, and the walks of an excerpt | there is [no bound now](bugs/small-bounds-hid-branches-and-messages.md) | yes |
| the power levels since a mute, and the member events since an exit | there is [no bound now](bugs/a-mute-that-lost-long-ago-hid-a-message.md) | yes |
| `hidden_rows`, 2,048 | rows move to other records | yes |
| the wait for heads that leave a removed server out | there is [no wait now](who-is-in-the-room.md#nothing-later) | yes |
| `LONGEST_FORK`, for a page | states are asked for, unless the giver would have withheld | yes |
| `CROWD` | the state is flagged | yes |
| repair's `MAX_PAGES` | the next visit goes on | yes |
| `MAX_EVENTS` of a large answer | an error | yes |
| a server that we never counted into a closed room | it is [shown the event that first kept it out](bugs/a-join-that-lost-long-ago-was-not-told-of.md) | if we saw that event come |
| `LONGEST_FORK`, for a live message without a state | it is taken to follow the setting | no |
| `MOST_READ` of a walk, 1,024 or 4,096 | `TooLong`, apart from `Missing`. It opens nothing: a removal that is too far back closes a message. But a message whose reader's join is that far behind a lost parent is withheld, and some callers take it for "no" | no |
| the same, from a removal to a redaction of state | the walk [goes on for as long as the fork](#a-removal-far-from-a-redaction) | unless either came as history |
| the states against which heads are tested together | there is no bound now but `CROWD`. Each head could already cost a resolution, so this at most doubles their number. | yes |
| `REACH` of `senders_who_were_out`, 32 knocks and leaves in a row | messages stay hidden. We took it out and put it back: no story that we tried reached it, and without it a member's knocks would cost the writer their square for each hidden message. | no |
| `ALWAYS_TRIED`, 32 auth events | the rest [are tried too](bugs/many-member-events-hid-a-message.md), unless they have failed against the same state | yes |
| the told states in which a winner is sought | there is [no bound now](bugs/three-bounds-kept-a-told-state-wrong.md) | yes |
| guesses in one request, 256 | [further requests follow](bugs/full-lists-forgot-guesses-and-lost-events.md) | yes |
| the additions that can be taken back | there is [no bound now](bugs/three-bounds-kept-a-told-state-wrong.md) | yes |
| `SOUGHT_FOR_FREE`, 16,384 | the witness is [held to a rate](bugs/full-lists-forgot-guesses-and-lost-events.md) | yes |
| `backdated`, 256 senders of 1,000 events | the rest are searched in turns, whenever somebody is let in | yes |
| `MOST_DERIVED`, 2,000 | history is judged by an estimate, and in a larger state it does not go on beyond a lost event | no |
| the changes that are replayed to lift a seal | there is no bound now. It is done once for each rejoin, and grows with what the resync has just stored. With 20,000 as the bound, only a server of the earlier state could lift it. | yes |
| `FRONTIER_LIMIT`, 500 branches of history | the rest [wait on disk](bugs/a-wide-history-lost-branches.md) | yes |
| `MOST_LACKING`, 500 events that an excerpt lacks | the page [ends early, with a token](bugs/a-wide-excerpt-lost-branches.md) | yes |

### A removal far from a redaction

A redaction of state is void if its sender's removal does not descend from it. Beyond 1,024 events it stayed, so servers differed by which had come first.

| option | |
|---|---|
| No bound | To ban a moderator who redacted a topic a year ago would have the writer read that year. |
| A walk in the background | It needs a flag, a saved record and a worker, and still reads that year. |
| **No bound while the removal's branch runs beside another** | Built. The heads are saved every 1,024 rows. Once the walk has reached all those of a checkpoint after the redaction, no fork is left for that to lie on, and the bound applies again. |

So a long walk costs what the fork did, and any other at most 1,024 more events than before. Rows before the redaction's own count towards the bound, or a member could cite very old parents to lengthen it.
Backfilled history has no checkpoints, and there the bound still decides.

## wade-resync

| bound | beyond it | keeps the ruling |
|---|---|---|
| sizes of chunks, records and pages | the answer is refused, or the rest is asked for again | yes |
| events or states in one request, such as `MAX_ASKED`, `SINGLY_PER_ATTEMPT` and `SOUGHT_IN_A_ROUND` | the next round goes on | yes |
| seeders, favourites and holders of content | others are drawn later | yes |
| `MAX_HEADS`, 100 | a crowd is merged, and then the rest are named | yes |
| `DENIALS`, 3 servers | an event is set aside, and its state is still sought | yes |
| `WITNESSES_ASKED` and `MEMBERS_ASKED`, 3 | the state does without the event, which is still sought | in the end |
| `FEWEST_ASKED`, 3 | a whole copy that only another member has is not found. But what all witnesses have stripped was redacted (ruling 26), and to ask on would bring it back from a member that has missed that. | it is the rule |
| `ASKED_FOR_AN_ACL`, 32 | the next round draws from those that have not been heard | yes |
| `MAX_WAITING_DISPUTES`, 8 | a further stranger's dispute is dropped, and never a witness's | only if it is raised again |
| `MAX_ASKED_FOR`, 64 doubtful events | the rest stay in doubt | no |
| `TRIED_UNSEEN`, 8 servers for a whole history | only those are tried that are known to be alive | in the end |

## wade-delivery

| bound | beyond it | keeps the ruling |
|---|---|---|
| `MAX_FETCHED_HEADS`, tips in one push, pages searched for holes, `MAX_ROUNDS`, `MAX_TOLD` and `MAX_CLAIMS` | the next visit goes on | yes |
| gossip's neighbours, strangers and seen events; delegates' reserves and shares | the event comes by another way, or twice | yes |
| the spool's pages, and ancestors that are fetched ahead | the rest come later | yes |
| `MAX_ROOMS` in a receipt, and open reminders | a lost room waits for the next reminder | yes |
| `MAX_ENDORSED`, 128 servers | no moderator signs ahead for the others' keys | only while those live |
| a peer's heads that are fetched after a lost disk | there is no bound now but the 100 of its answer. With 8 in each attempt, a lost event behind the last of 16 heads was found, but a hundred might have outlasted the attempts. | yes |

## wade-federation

| bound | beyond it | keeps the ruling |
|---|---|---|
| PDUs, EDUs and key queries in a request | an error | yes |
| events, heads and states in an answer | the peer asks again for the rest | yes |
| key hints, the feed and the sweep | keys and history come the slow way | yes |
| `SERVERS_TO_TRY`, 5, and `MAX_ASKED_FOR_CONTENT`, 12, for history | the gap stays open, and content is sought in the background | yes |
| `MOST_PAGES` of an excerpt | the token leads on | yes |
| `MAX_SERVERS`, 20 residents | the join fails, and nothing is acknowledged | yes |
| the 35 or so servers that are asked for a date | the nearest event may be missed | only in a room of up to 30 servers |
| the rounds for branches that a page leaves out | there is [no bound now](bugs/a-server-was-taken-to-lack-old-branches.md) | yes |
| `MAX_ASKED_ABOUT`, 16 unproven events | a rival past may go unnoticed | no |
