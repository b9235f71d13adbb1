# What a broadcast costs its origin

In a profile of four servers pushing to 2,400 plain peers, the top entries of our own were not events at all but
P-384 arithmetic: checking a certificate's chain, on connections that the peers had closed. So I timed a handshake
by itself, in memory (median of 1,000, at a load of about 80):

| | client | its bytes | server | its bytes |
|---|---|---|---|---|
| full, under a P-384 authority | 545 µs | 1,607 | 153 µs | 1,967 |
| full, under a P-256 authority | 376 µs | 1,607 | 157 µs | 1,933 |
| full, without the post-quantum key exchange | 442 µs | 316 | 131 µs | 877 |
| resumed | 156 µs | 1,601 | 142 µs | 1,491 |

rustls resumes by default, and I took it that we did. Its cache of 256 counts tickets, at eight to a server: it held 32
servers, and a broadcast visits them in a cycle. It now holds 4,096, and our listener gives out tickets that need no cache.

The post-quantum exchange stays. It is more than half of what a newcomer sends in the handshake with each server that
comes for its key, but a server cannot tell beforehand which connection will carry a secret.

The rest of `98690a8` removes work that was repeated for each peer:

- A stretch of the outbox and the ACL were read, on a blocking thread, once for each peer. Now once a second for all.
- The body was built by ruma, parsed again and made canonical. Events are canonical already, so it is joined up from
  their text. The signature covers the destination, and stays.
- Cursors were a row each, so one message rewrote 2,400 rows. They are one record for a room, saved every second, plus
  a millisecond for each peer.
- A peer that has not answered since we started rests for half of its outage, where others rest for an eighth
  ([021](021-delivery-is-paced.md)). Each try at a silent one holds a socket for ten seconds.

This is the mesh that carriers are measured against in [191](191-the-origin-hands-out-shares.md).
