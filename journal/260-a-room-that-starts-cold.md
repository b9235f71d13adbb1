# A room that starts cold

`peak-300` starts 300 servers that hold the room and nobody's keys. The lab's relays ran out of files within half a
minute ([230](230-where-the-speed-work-stands.md)). They are spread over 46 processes and had room for five connections
between every pair, so the fault was the server's.

I took the guess of 230 for the cause: a stranger counted as plain, so each speaker pushed to all. That was true, but with
it mended the run ended just as before, at 809,000 sockets. (A connection is four: two at its ends, and two in a relay.)
So I logged why each connection was opened. In 26 s:

| opened for | before | after, in 80 s |
|---|---|---|
| a query to a witness | 208,886 | 2,335 |
| an owner's keys | 91,730 | 93,177 |
| a single missing event | 4,259 | 272 |
| sockets open, at most | 496,000 | 75,000 |

An owner has 300 ms to answer, of which the round trips take 240. Once the machine was busy all were late, and each of a
server's six streams then began its own search, at three witnesses and a second later at all ten. The whole room has the same
witnesses. They ran out of files, and every search that ended hung up on its queries, so the next began with a handshake.

- **A witness gets two queries at a time.** One that is still waiting is withdrawn when the owner answers, and one that was
  sent is heard out. A join's go ahead of them.
- **The survey gives way.** It asks nobody while seven answers are awaited, whoever wanted them. That is what 25 a second
  has open at 80 ms, so it slows down only when somebody is busy. It now renews expired keys too, as does a neighbour's
  word that a stranger's event is coming.
- **A stranger is left to the relay** until it has been asked twice, so long as most of the known servers speak Wade. The survey's
  order is random, so they are a fair sample. Its cursor stays where it was, and if it turns out to be plain it is
  pushed everything at once. A server that has joined does not guess, since its resident is its agent.

The price is paid by a plain server among Wade ones, in the first seconds after an import. It gets the importer's events when its turn
comes: within 12 s among 300. As soon as one plain server is known the survey goes eight times as fast.

The 90,000 handshakes for keys remain. Ruling 9 wants them, and they cost this machine about 12 s.

Later runs still had one witness 20 s behind, with two queries from everybody always waiting for it. So while owners usually take longer than their
300 ms, a search for a few keys gives them three times the usual, up to 2 s, before it turns to witnesses.
