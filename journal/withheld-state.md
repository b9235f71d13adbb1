# State that a witness has stripped is withheld

## The problem

State never expires and is always shown, so a redaction of it that we miss is a leak for good. Three ways to miss one were left:

- It was sent during our absence. The topic that we held was shown until that absence was fetched, and for good to a visitor who left first.
- It lay before our first join. The resident gave the event stripped, and then any whole copy that came unasked replaced that.
- Under retention it lay on a branch that came after its like had expired, and nobody pushed it.

## The first two

In both, a witness's state has just shown us the event stripped, and we threw that knowledge away. A state is not subject to history visibility, so there a stripped copy means a redaction or a lie.

| | |
|---|---|
| Withhold all older state until the absence is fetched | A rejoin would show a room without a name or members for 2 s, for 30 s through Synapse, and for minutes after a night in a huge room. |
| Erase our copy | A lying resident would destroy what may be the last one. |
| Refuse a whole copy that comes unasked | In a closed room the search itself gets its copy by downloading a state, and the engine cannot tell that from any other. |
| Take it, and have the history decide | Any member that kept the original could have us fetch 60 million messages. |
| **Keep it, show it stripped, and leave it to the search for stripped state** | Built. |

The engine has one set of such events, and `View::shown` strips them for clients and peers alike. Only the search releases one: if a holder serves it whole and no witness has it stripped, or once the history since has no redaction.
So there is no second rule for absences, and a topic whose redaction comes without its target stays hidden too.

**What failed.** Answers leave out the events that we hold whole, so the search took every holder's copy for a stripped one, and a topic that only a lie had blanked stayed so. It now reads that answer itself.
And the search ran once while we were still out, found nobody to ask, and lowered the flag. It is due again at full state.

**The price.** In a closed room a stripped answer proves nothing, so a withheld copy always waits for the history. There a member can have us fetch it.

## A redaction on an expired branch

The room refuses such a branch's events, or takes its newest on a told state, and follows no parents. It now lists that newest event, and a worker walks back from it at the server that gave it. Only redactions of state that we show whole are handed to the room.

The fork itself has expired here, so the walk cannot know it. It ends at a change of state that we had before the horizon, or at a message of our own. To ask a peer for each state event again would need no walk, but takes 180,000 requests in the large room.
An old head that is merely our own expired past costs a walk to the last such event. A member can invent ancestors, so a walk ends after 5,000 pages, with a warning.

## What is left

- A join's answer has the room's settings and few members, and the resync fetches no event that we hold. So a member's name that was redacted during the absence is still shown until that is fetched.
  To see it sooner takes the whole state again, 324 MB from a plain peer. Between Wade servers a list of the redacted entries would do, and is not built.
- A resident that has missed the redaction gives the event whole, and witnesses compare only IDs. It is shown until the redaction reaches us, which on an old branch takes a scroll.
