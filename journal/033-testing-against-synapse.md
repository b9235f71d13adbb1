# Testing against Synapse: hold a request, and rehearse without Wade

A small room's resync ends within milliseconds, so a test that joins and then looks has shown
nothing about partial state. Reading Synapse's log for the word would show only that it was partial
once. Instead each server sits behind a gate, a TLS proxy that can keep chosen requests waiting.
With `/state_ids` held, the joiner stays partial for as long as the story needs, on any machine.
The same gate makes a partition (hold `/send` both ways) and fixes the order of a race.

The stories were first run with Synapse on both sides, before Wade could join anything. Whatever
failed then was the test's fault or Synapse's. That rehearsal found two things:

- Synapse ignores `ip_range_whitelist` for a peer named by its address, so keeping it on loopback
  takes a block list of everything else.
- An invite reaches the invited server twice: by `/invite`, and then in the room. If that server is
  already in the room and its user accepts in between, Synapse fails with "duplicate auth_events".

On their first run against Wade, ten of twelve passed. The two failures were that same race: Wade
showed the invite, judged the join against a state that lacked it, and refused. It now joins through
the inviter's server in that case, and the story holds `/send` so that the race happens every time.

Each story runs with Synapse and with Wade as the host, in room versions 10, 11 and 12. The people
are matrix-js-sdk and matrix-nio, one of each on each server, and the checks read what the library
has pieced together rather than our JSON, since that is what a user would see.
