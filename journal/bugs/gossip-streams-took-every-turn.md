# Gossip streams took every turn to a server

**How it showed.** Two Wade servers that gossiped in 32 rooms could no longer reach each other in any other way. Joins gave 502,
and messages in a small room never arrived. A restart did not help.

**The cause.** A server may have 32 of our requests in flight. A gossip stream never ends, and kept its turn.

**The fix.** Each kind of answer has turns of its own: 32 for short ones, 32 for those that are spooled to disk, 16 for media and 64
for streams. A stream that finds no turn fails at once, and its room then pushes its events, as it does behind a proxy that passes
no stream on. Streams are also bounded for all servers together, both those that we read and those that we write, so that they
cannot take every socket or every connection that members may open.

Likewise, peers that hang on large transactions could hold all the memory that is set aside for transactions in flight. One of up to
32 KiB no longer waits for that.

**The tests.** `two_servers_that_gossip_in_more_rooms_than_there_are_streams_still_reach_each_other` and
`answers_that_go_on_and_on_keep_no_other_request_waiting`.

**The cost.** A silent server can hold 144 of our sockets, where it was 32. A busy room that gets no stream pushes to every server,
and takes 30 s to begin with that.
