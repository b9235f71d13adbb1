# A room is imported with Synapse's verdicts and states

## The problem

A server's name cannot be changed, so an operator who cannot bring Synapse's rooms along cannot adopt Wade. Synapse's database has the events, and also
what it concluded about each: a verdict, and the state after it. Either can be the source of truth.

## The choice

The verdicts, the states and the heads are copied. Only the current state is worked out, by resolving the heads, and is then compared with the one that Synapse recorded.
