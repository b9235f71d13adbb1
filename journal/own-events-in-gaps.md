# A device's own events stay out of gaps

## The problem

Element shows a sent message below everything else until a sync's timeline gives it back, and never looks for it in a gap. In a room with 30 messages a second, 9 of 27 stuck there, one for over 24 minutes.
Element sets no limit, so we gave 10 events, and three quarters of its syncs were `limited`. With a limit of 200, under a fifth were, and 4 of 27 still stuck.

## Options

| | |
|---|---|
| Only raise the default. | That leaves the 4 of 27. We take those for late messages, whose notice cuts a timeline at their place whatever its limit. |
| Put the own event in front of a cut timeline. | It is then out of order, and a scroll gives it again. |
| Put the notice off until the next sync. | A token is one position for all rooms, so the others would get their notices twice. |
| End the whole answer at the own event's commit. | Memberships and account data are read at the head, and keep no past. |
| **Reach back to the own event, with the late messages in their places.** | The client has seen none of what they precede, so nothing is out of order. |

Only the first was measured, and only the last was built. It has not been tried with Element itself.

## The choice

It applies only where the filter sets no limit, and the client follows the room. The default is then 50, and the timeline reaches back over up to 1,000 events to the first that this device sent.
That costs two range reads, and only for a sync that would be cut. A limit that the client has set is obeyed, since the specification makes it the most.
