# Servers differed on power levels whose parent was lost

**How it showed.** In the simulator. A moderator's levels were valid, and lost to the founder's. Their parent was lost, so nobody knew the state before them. A server that had joined
later rejected them, with the two joins that cited them, and the others did not.

**The cause.** The later server [took the silence for a rejection](an-event-counts-that-cites-a-forgery-from-before-our-join.md), since Synapse tells no state before an event that it has rejected.
An earlier server follows the parents instead, and while one is missing it has no verdict, so what cites the event stands.

**The fix.** The later server follows the parents too, one generation each time that the peers have failed to tell the state. A state on the way gives the true verdict. A parent that does not come
leaves the event standing on its auth events. It is disowned only once eight ancestors have come and none has a state, and that is taken back at either end of the way.
Each doubtful event of its auth chain is judged in the same way, or a forgery could hide behind another whose parent is invented.

**Tests.** Those in [tests/untold_auth.rs](../../crates/wade-rooms/src/tests/untold_auth.rs).

**The cost.** A forgery on a chain of rejected events takes up to about six minutes to fall, where it took one. Up to 64 ancestors are fetched, and asked about, for each such event.
A forgery with an invented parent stands, as it does on the servers that joined earlier.

**Since then** [nothing is disowned, and the way has no bound](../told-states.md#old-auth-events-whose-state-nobody-tells).
