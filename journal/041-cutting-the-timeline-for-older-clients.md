# For a client without `state_after`, a losing state event cuts the timeline

Such a client applies `state` and then every state event in the timeline, so the timeline has the
last word. If a topic arrives late and loses in resolution, no `state` section can undo it.

- **Correct it in the next sync.** The client is wrong meanwhile, and the server must remember the
  debt, since the room itself has not changed.
- **Leave the event out silently.** The timeline then has a hole that nobody is told of.
- **Repeat the winner after it.** That shows an event twice.
- **Start the timeline after the loser, and mark it `limited`.** Clients do not take state from
  the events that they page back to.

We cut. It costs that client a `/messages` request, and happens only when the last event for some
key in one answer is not the state's. Clients that ask for `state_after` get the whole timeline.
The tests run lazy and eager clients of both kinds side by side, and add up their syncs.

The cut took too much: see [225](225-leave-out-only-the-losers.md).
