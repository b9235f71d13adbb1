# A wide room without resolving state

The generator must give every event the auth events of its own ancestry, and the stand-ins must
answer `/state` at any event. In a wide graph that means knowing the state at nearly every event, and
nearly every event is a merge.

Options:

- **Fork only the messages.** The state is then a prefix of one list. But no ban or power change
  is ever in flight, which is the very case that a partial join gets wrong.
- **Resolve at each merge.** On whole states ruma takes most of a second at full size. Feeding it
  only the difference is what the server does, and the lab would share the server's mistakes.
- **Make only histories whose resolution is known.** Chosen.

Two rules are enough. Whoever changes a piece of state has seen its previous change, and is given an
extra parent if need be. And nobody who uses a power ever loses it: the long power-level history
moves a small honour between ordinary members. Any merge then resolves to the newest version of each
piece among the ancestors. An ancestry is a bit set of which only the ragged end is stored, so the
state at an event is a look-up.

That is an argument, so a test checks it. It rebuilds small rooms of versions 10, 11 and 12 with ruma
alone, resolving whole states at every merge (over 200 a room have a conflict), and compares the state
and the auth events at every event. Synapse 1.163 also joined a room of each version through
stand-ins, with 30% of the live traffic changing memberships. It rejected nothing and ended with the
same state, event for event. In at least two of the three runs it soft-failed one join, whose ban had reached
it first.

**The price.** Generated branches differ, but never truly compete. Competing changes have to come from
real servers. If they do, the stand-ins let the later arrival win and count the case as `contested`:
from then on, the state that they serve is not to be trusted. The checker never relies on it.

## How wide

Servers are points on a square, and each builds on the heads that have reached it. I expected the rate
times the mean delay, 30 heads at 100 ms, and wrote a test that demanded more than 8 parents an event.
It failed: at full size the median was 8. A few servers do much of the talking and see their own
events at once, which ties heads off. The paper model of a direct mesh agrees, with a median of 12
heads and 133 ms until an event is visible. So the default delay is now 150 ms, at which about half
of the peak's events cite the most allowed, ten, and the live graph has 15 to 28 heads. The test now
holds the full-size shape to the model's range.
