# Silence is not denial

Two things may be done without: a parent, by being told the state before its child, and an edge,
by setting it aside so that the room can turn full. Each loses something. A skipped parent is not
fetched later, and an edge that is set aside takes its descendants out of the timeline.

A plain time limit would do both in every long partition, just before it healed. So the clock
starts only when a server *answers* that it does not have the event. A parent is given up after a
minute of that, and an edge once three servers have said so for a minute, or one for five minutes,
since the rest may be dead. Even then the server that is asked for the state is first asked for
the parent: it may be the first that we reach on the other side.

The server that sent an edge could invent a state in which its user is not banned. It is asked only
if it is the resident, if it is alone in the room with us, or if eight attempts have failed and
nobody has denied the event. Never asking it would leave a room of three servers, one of them dead,
partial for good.

A copy without its content is a kind of denial too. Synapse serves those while it has partial
state, and they verify. But a redacted event looks the same, so we take one from the fourth attempt
on, and at once within an auth chain, where redaction spares nearly all that matters.

These figures are judgement, not measurement. The tests in `fetch/tests` pin the behaviour.
