# A witness decides what turns on stripped levels

## The problem

A redaction strips `notifications` from power levels, and before version 11 `invite`. A later change that keeps such a level then seems to raise it. We guessed the stripped fields from the content hash, and
rejected the change if no guess fitted. That split the room and failed joins (W73, W74). In a fork, a redacted copy could win where the whole event loses (W75).

## Options

| Option | Why not |
|---|---|
| Ignore the stripped fields whenever either event is redacted | A moderator could raise `invite` above their own rank here, by sending only the redacted form of the levels before. Three tests of attacks rest on that. |
| Ignore them only in resolution | A change that the whole levels forbid would win here and lose elsewhere, which is W75 again. |
| Ask a witness for the event | Synapse serves rejected events too. |

## What we do

The change stays rejected, and is listed as doubtful. The state after it is a [guess](told-states.md), which gets the witnesses asked with no machinery of its own. If the state of a witness other than the sender's server has
the change, or later levels that rest on it, it is marked for good, and the rules then pass over the stripped fields. What comes as an outlier while we join is marked at once.
A merge of different levels, of which one is a redacted copy, is a guess too, and a witness may choose among its parents' levels.

The whole form is sought for levels that come redacted in any state, and for the 32 before those at our join (W208).

Until some event follows the change or merges the fork, there is no state to ask about. If no witness can tell, our own verdict stands.

## A redaction from our absence

In the audit's `censors` (seed 8103) a server held levels with `invite: 80`, and left. They were redacted, a user of level 50 invited somebody, and the server came back. It rejected that invite and the join that cited it, and differed from nine others for good.
Tests then showed worse: if the invite was our own user's, or a moderator had changed the redacted levels, we could never join again.

| Option | |
|---|---|
| Fetch the redaction | Under `joined` it comes redacted itself, and before version 11 has then lost its target. |
| Believe a resident that serves the levels redacted | It would gain that at every rejoin, with no event that needs it. |
| Have a witness vouch for each such event | Every later invite would be a guess, and hold up reading. |
| **A witness's state has one event that only the redacted form allows** | Built. The event is doubtful as above, and from then on those levels count as redacted. |

That holds only for levels from before our present join, and only if we have been out of the room. The witness is not the sender's server, unless it sent the levels too and so could redact them.
The resident's word alone counts for what our join cites. At first any levels did that came as outliers while we were out, and each doubtful event then made the state a guess, which no longer replaced a lie. The random test of gaps found both, in 7 of 59 seeds.
A witness that lies so has us accept invites which others reject, until the levels are replaced, and no honest one undoes that.
Clients are still shown the levels as they were sent, if the redaction [came without its target](bugs/a-redaction-without-its-target-was-not-applied.md).

## One witness is not enough

The rule above let one witness have invites count that the levels forbid. Its state is now only a claim, and we ask the levels' own server and the other witnesses for that event.
A server that still serves it whole has no such redaction. Their own server decides, since it could redact them anyway. Failing that, every witness that answers must serve them stripped.
Their own server is asked again until it answers, and a later word undoes an earlier one.

Going by the other witnesses' states was the first idea. But a short answer names only what differs, and a state from before the invite lacks it too, so an omission says nothing.
What our own join cites still counts at once on the resident's word, and is asked about like the rest.
