# A resident that must wait refers a join to its witnesses

## The problem

A server that has just turned full [lets nobody in](bugs/joins-were-served-without-the-witnesses.md) until it has heard its witnesses, since its resident may have hidden a ban.
Each plain witness costs a whole list. In `hand-to-hand` that is ten lists of a second each, and the three joins through such a server got 404 for 9 s. In a full-size room it can reach the limit of two minutes.
A server that is partial, or is catching up after a restart or a restore, refuses too. A link often names only one server, so its user has nowhere else to go.

## Options

| | time | a user whose ban was hidden |
|---|---|---|
| Serve the join at once | least | is let in |
| Ask all witnesses for their lists together | the same bytes on the same link: 10 × 19 MB is 15 s | is kept out |
| Pass the requests on to our own resident | It cannot be done with a plain one, which takes a template only for the caller's own user. | is let in by the liar |
| Name our resident, or the witnesses that agreed with it | one more cold request | is led straight to the liar, whom they might not have found |
| Ask each witness about this one user ourselves | No standard request tells that. `make_join` is only for the caller's own users. | |
| **Name all witnesses, and have the joiner ask each for a template** | one more cold request, and the witnesses' fetch of the joiner's key | is refused by the honest witness, as before |

I first meant to name only servers that could serve the join. But the servers that have confirmed a false state are exactly those that lack the ban.

## The choice

The last. A template is a witness's word on one user, for a kilobyte, and only the joiner can ask for it. So the joiner hears the witnesses on the terms of ruling 24:
all that are in reach within 10 s, and two at least, with `via` as one. Any refusal ends the referral, and the user then gets what the resident would have said anyway.

The resident takes nobody's word here, and lets nobody in. A joiner that skips the check can join through a liar, as it always could. All that it has gained is the names of an open room's moderators.
A resident that refers to an accomplice could as well have lied itself, and both count as one witness of the joiner's own state.

| `hand-to-hand`, seed 1, one run each on a busy machine | returns, s | converses, s |
|---|---|---|
| through a server that turned full a second ago, before | 9.4, 9.2, 9.5 | 10.9, 10.4, 10.5 |
| with referrals | 1.04, 1.07, 1.06 | 2.0, 1.9, 1.9 |
| through an old resident, in the same run | 0.7 to 0.8 | 1.5 to 2.2 |

So a referral costs a third of a second. The joins through residents that had restarted or been restored took under a second in both runs, so these runs say nothing of referrals by those.
With `graveyard = true` and seed 2, referred joins returned after 1.2 s and conversed after 2.2 to 2.8 s. There the last joiner, whose residents had both just been restored, was referred to a founder.

A small room is not referred until it has had its 2 s. Its lists are short and its history can stand in for a witness, so it usually answers by itself, and the user gets the resident that they chose.
A large one is referred at once, and the joiner asks it again beside the witnesses. Whichever is ready first is taken.

## What failed

- **A query parameter said that the joiner follows referrals.** Plain servers were sent it too, and a test caught that. It is now a second `Prefer` line, since the released server compares the first as a whole.
- **I asked for as many templates as there were witnesses, up to two.** With a `via` of two servers and no moderator that is one, the liar's, though the other was only silent. The resident would have asked four members first.

## What is left

- A plain joiner, and any join to a room that is not open, still waits for the lists. They are half as long now that we [hang up after the state's IDs](fewer-lists.md).
- Where only one witness of several answers, the join waits for the resident, and so for [four members](checking-has-an-end.md), one of which may be cut off.
- A witness that swallows packets costs 1 s if it has never served the resident its keys, and otherwise 10 s.
- If the witness that was chosen fails between its template and our event, that attempt fails, though the resident may be ready by then.
