# Ways out of a state that never verifies

A told state with an event that cannot be had or verified counted as a failed request, so the next server was asked,
for ever. That is right, and it missed three ways out that ruling 4 allows.

- **Servers that the resident did not list.** With an empty `servers_in_room` and one `via`, the only server to ask
  was the liar. The moderators' servers are now asked too.
- **A later edge.** Only a denial started the clock for setting one aside, so a fork whose state had an event with a
  lost key kept the whole room partial. An unusable answer now counts as a denial, and the edge waits alone.
- **The join itself.** For the same reason we never went on from its parent to the state at the join, where the
  event may have lost its slot.

We still never turn full by dropping the event ourselves: it may be a ban. Nor do we take its key from any server
but a witness or a notary ([080](080-whose-word-for-a-key.md)). If every server lists it at the join and none
of those has the key, the room stays partial until one does.
