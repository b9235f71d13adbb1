# Each plain peer has about three tutors

A plain peer never asks whether it has missed something, and somebody must push it. If every Wade server
passed on everything, each event would arrive 2,400 times.

So we ask first. `make_join` for one of our own members gives the peer's heads as the template's
parents, in invite-only rooms too. We push what is not among their ancestors, oldest first, and fetch any
of them that we lack: the dead origin's one peer may have been a plain one.

Who asks? A lone Synapse among 2,399 Wade servers must not build a template for each of them, nor be
pushed the same gap by all. Appointing tutors by a hash of the names would
fail whenever those few are dead or cut off, which is the very case. Instead each server visits
3 × plain ÷ Wade peers a round, in random order, carrying fractions over. A plain peer then gets about
three visits a round, from other servers each time. No server makes more than eight, so a lone Wade
server among thousands of plain ones takes hours to go round. That is the price of a bounded cost.

Rounds are 30 s apart at least, and only events that we have held for that long are pushed (ruling 10).
None are made during partial state, when we cannot tell who may see what. A peer's template leaves out
what it has soft-failed, so we remember how far we have pushed, or we would push it for ever.

The first run of `fanout-gaps` failed with 16 events missing on each of four stand-ins. The fault was the
lab's: stand-ins share one copy of the room, so each named as its heads what only its neighbours had been
given. They now stop short of the first event that they were not given themselves.

That made a stand-in kinder than Synapse, which pulls a missing parent and then names the child as its head. They
now do the same (127).
