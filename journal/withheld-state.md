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

## Members' names

A join's answer has the room's settings and few members, and the resync fetches no event that we hold. So a name that was redacted during our absence was shown until that was fetched.

| | |
|---|---|
| A request for the list of redacted entries | It needs a new extension, and the name shows until the answer comes. Asked of every witness it would also catch a resident that has missed a redaction, but each joiner in a storm would have all the room's redactions read. |
| **The resident adds those entries to its answer** | Built. They come stripped in a witness's state, so the joiner needs no new code, and withholds them before its user is in. |

The resident does so only for a Wade server that has been in the room and is out, so a first join costs one look-up. It reads the redactions since that server's last join, the latest 20,000 at most, and sends up to 500 entries that are older than its exit.

## Through a plain resident

A plain server's list of IDs is the same whatever has been redacted, so two ways to miss a redaction were left: one during our absence, and one that the resident has missed itself.
A second reader proposed to ask `/event` for both. That suits only the second.

| for our absence | |
|---|---|
| `/event` for each member that we hold | One request each, and Synapse answers ten a second. In a room with closed history every old event comes stripped, which proves nothing. |
| `/event` for the names that a client is shown | `/members` shows them all, and each answer would wait for a peer. |
| **The whole state again, if it has at most 10,000 entries** | Built. It is one request, of 18 MB at most by the large room's bytes for each entry. It comes before full state, and what is stripped in it is withheld by the rule above. If it fails, the resync goes on. |

| for what the resident has missed | |
|---|---|
| Each witness's whole state | Every join through a plain resident would download the state several times. |
| `/event` before full state | A dead witness would delay that, and one that lacks our join refuses or strips. |
| **`/event` for the settings, once a witness has answered a comparison** | Built. It is at most a dozen requests to each, and usually two or three. A stripped answer withholds the setting, and the search decides as before. |

A setting's own server is not asked. Synapse's `/event` strips the events of its erased users, and the search believes an author, so a room whose name such a user had set would have lost it for good.
Nor is anybody asked after a join through a Wade resident, which has either been there or has asked in its turn. So the large room's join costs nothing more.

**The price.** Any witness can now blank a setting until we have fetched the history since. Before, only the one that gave us the state could.

## What is left

- In a state of over 10,000 entries, a member's name that was redacted during the absence is still shown until that is fetched, if the resident is plain. To see it sooner takes the whole state again, 324 MB.
  So it is through a Wade resident that joined after the redaction, or beyond its 500 entries, and after a rejoin past a gap, when we never left.
- What the resident has missed the redaction of is shown until that reaches us, unless it is a setting in a room with shared history. Each witness is asked once, so one whose answer fails is not heard on it.
