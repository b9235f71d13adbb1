# An edge may be the only copy

Two seeds (700011249 and 700012033, at 7a4a8e4) broke `saved`: the founder held a message and had not placed it, though all its ancestors survived.
They told one story.

1. A server is cut off, and its user says *A* and then *B*. A newcomer joins elsewhere, later and deeper than *A*, but not both later and deeper than *B*.
2. Only the newcomer can reach that server, and gets both. To it *A* is an edge, so it asks for the state before *A* instead of following its parents.
3. The server loses its disk. Every peer denies that state, since none has *A*.
4. The newcomer casts *B* adrift and passes it on, but not *A*: [301](301-events-adrift.md) left edges out.
5. The others ask it for *A*, and are refused, since nobody serves a third party a message that it cannot place.

So the newcomer waits for a state that the others could work out, if only they had the event that it keeps from them.

| | |
|---|---|
| Serve an unplaced message to whoever asks | No state says who may read it. |
| Follow the parents of a denied edge | They lead back before our stay, to further edges, and each may cost a minute of denials. |
| Pass the edge on like its descendants | Chosen. The list has the same bounds, and each event still goes only to those who were there. |

An edge that we hold stripped stays behind. We may have been denied its words because we came later, and a peer that may read them would keep our copy.

With this change alone both seeds pass, and the founder places the message within 11 s of the newcomer's giving up on the edge.

**Left open.** If the only copy of such an edge is stripped, its descendants are held and never placed. No seed has shown that.
