# A window for chunks

In `chaos` ([271](271-chaos.md)) newcomers on a link of 2 Mbit/s and 400 ms read nothing for 4.4 and 6.3 s. The guarantees assume a better link,
so I asked first whether 3 s is possible there at all. It is, narrowly.

| | round trips | measured |
|---|---|---|
| TCP, TLS and `make_join` | 3 | 1.25 s |
| `send_join`, with the first page of the feed beside it | about 3 | 1.3 s |
| each further page, or a push on an open connection | 1, or a half | |

Sixteen messages a second, at about a kilobyte, are a fifteenth of the link. But the state of that room is 16 chunks, of something under 3 MB in all, and we asked for
twelve at once. That is some 8 s of queue, and live events waited in it.

Now the window opens by one for each chunk that comes within a second, and closes by one for each that does not. It begins at two, so a fast link
has all twelve after three round trips. Two newcomers on the slow link had longest silences of 4.4 and 2.5 s before, and 1.4 to 2.2 s in two runs after.
The chunks took 13 s and not 11, since a window of one leaves the link idle for a round trip. In dense seed 9004 such a join returned after 2.88 s, so there is little to spare.

A slow chunk may also mean a busy teller, and in a storm a narrow window would starve a newcomer and those that it relays to. I have no way yet to tell
the two apart, so there is a window only for fewer than 32 chunks. A newcomer on a slow link in a larger room is no better off than before, and nor is one whose teller is a plain server.
