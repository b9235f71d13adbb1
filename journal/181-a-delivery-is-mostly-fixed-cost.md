# A delivery is mostly fixed cost

One server took 300 messages a second from 240 plain origins, with one client syncing. Each cost 1,709 µs, and
the two signatures were a small part. The process went to sleep 6,000 times a second, twenty times for each event:
two trips to other threads to parse and verify, a commit, and four more for the sync that it woke.

- **Small transactions share a commit.** They wait until 30 ms after the last. Our own users' events and full
  transactions never wait, nor does a server that is the only sender: it has one transaction in flight, so
  waiting would only slow it. The relay keeps its own beat.
- **A few events are checked where they arrive**, and the room's ACL is parsed once and kept in its status.
- **A sync takes one trip.** Tokens and filters are remembered. A client that comes back with the last token
  waits first and looks afterwards. A short answer is written by the thread that read it, uncompressed. The
  status has the room's last mark, which spares the search for it unless a commit is under way.

| | before | after |
|---|---|---|
| CPU for a delivery, µs | 1,709 | 795 and 863 |
| sleeps a second | 6,000 | 900 to 1,100 |

Those are 30 s with a tenth of the members, cold connections included, without link-time optimization, and at a load
of 120 to 150 on 32 cores. The goal of 150 µs is far off there, and the profile is now flat: the writer 35%, the
two signatures 14%, parsing 5%. Parsing takes 39 µs in that server and 5 in a loop, so most of what is left is
caches that others have emptied between two events. Only larger batches help with that, and they cost latency.

One async thread in place of two halved the sleeps again, to 400 a second. But that run took 1,021 µs, so nothing
was shown, and it would leave one core for thousands of handshakes. It is not in.

## Telling senders to wait

Nothing bounded the transactions that waited for a room. Now an origin has at most four on their way into a room,
and the room 4 MiB, of which a server's later ones may not fill more than half. Beyond that the answer is 429. But a
server with nothing else waiting may always bring a message or two, since plain servers back off for long.
