# The keys of dead servers come from witnesses

## The problem

In the graveyard room 30% of the servers are dead and half of those never answer, yet their signatures are on the state
that we must check. Waiting for them costs a connect timeout. Taking the resident's word for every key is quick, but
then the resident could forge the events of live servers too, which ruling 9 forbids.

## Options

| | why not, or why |
|---|---|
| Wait for the owner | A silent server costs a connect timeout of 10 s. |
| Take the resident's word, or keys inside the snapshot | It could forge the events of live servers. Often it does not have the keys either. |
| Race owner and witness, and let the owner correct it later | The witness nearly always wins, since its connection is open, and by then the forgery has been accepted. |
| Give the owner 300 ms, and then ask whoever sent the event (`862376b`) | Built. Any server could sign as a dead moderator and answer with the key that it had just made up. |
| Give the owner 300 ms, and then ask the room's witnesses (`3a2f8be`) | Built. A key learned so holds in that room alone. |
| In a resync, ask the witnesses first, about 1,280 servers in each query (`9cd78ee`) | Built, after the first storm had collapsed. |

300 ms is a cold HTTPS request at 80 ms a round trip.

On loopback, with three in ten servers accepting TCP and then saying nothing:

| servers asked | until every key was usable |
|---|---|
| 60, as in a join | 0.30 s |
| 2,400, as in a resync | 2.5 s |

In the full-size room with 720 silent servers, all their keys took nine queries.

## The choice

Owners first, then a configured notary, then the room's *witnesses*: the join's `via` and ten servers with a moderator.
They are asked for all their keys of a server, because the attack is a new key ID, about which an honest witness that is
asked narrowly says nothing. A signature that fails under a second-hand key means "key unavailable", never "forged".

### When the owner contradicts a second-hand key (`f4eb6c1`)

The obvious fix is to withdraw whatever fails under the owner's key. It has two faults.

- Any server could then split a room. It stays silent while we join, and afterwards publishes another key under the
  old ID. We would drop its events and all that cites them, and the servers that met it earlier would not. A
  reinstalled server does the same by accident.
- A resident that invents a key must sign the owner's *true* events anew with it, since signatures are outside the
  event ID. Those fail under the true key too, and must stay.

Asking the witnesses for the key again does not help: an honest one refetches it and repeats the owner's new word. What
lasts is the events. So a contradiction only opens a *dispute*, saved with the keys. An *audit* (key revocation, in the
code) then finds that server's events that no longer verify, and asks the owner and every witness for each by `/event`:

| answers | finding |
|---|---|
| anyone has a copy that verifies | it is genuine, and that copy replaces ours |
| some witness denies it, and no fewer deny it than have it | it is forged |
| otherwise | it stays |

A forgery counts as failing its own auth events, so the ordinary re-authorization withdraws it and all that cites it. It
is also cut out of the states that peers supplied, and witnesses are asked what belongs there. The audit is repeated, for
about three days at most, while any witness is silent, and a later pass can overturn a finding. Genuine events that
failed under the false key needed nothing new: they were waiting for a key or still wanted, never refused. Owners that
we know only second-hand are asked again every hour.

An ordinary event pays nothing. I chose one scan of the room's events for each pass over an index by signer.

**What is left.** One honest and one lying witness look the same whichever side the owner is on, and the owner breaks
that tie. So an owner with as many accomplices among the witnesses as there are honest ones that hold its event can
unsay it, on servers that never had its key first-hand. And a forgery stays if its owner never returns, or if more
witnesses claim to have it than deny it. The create event is never withdrawn.

## What failed

**The first full-size storm collapsed** (at `24a2a79`, on eight machines). After 200 s nobody had full state: each
newcomer stored 200 to 350 of 624 chunks in half a minute, and then one every five or ten seconds. The last twenty joins
took 40 to 60 s. I blamed the residents' uplinks, and it was the keys. Only about 275 chunks needed no dead server's
key, and each other chunk searched by itself. Fifty newcomers made 120,000 handshakes with owners, and some 17,000
searches at the same few witnesses, where a handshake took over 4 s and not 50 ms. With 256 chunks waiting, answers were
no longer read, and the state source was blamed. Hence the bulk query.

**A join waited for dead witnesses.** When six of seven moderators were dead, joins took 6 s at the median and up to
10.4 s, which I reckoned at one seed in 30 to 90. Taking a lone moderator's word after a second took one join from 10.32
s to 1.73 s, at a load of 250 (`f209617`). I first called it a fair price that a false key would then stay. But a fault
may cost time and never a right answer, so the search goes on behind the join.

**A room that starts cold** (`5408193`). 300 servers that held the room and nobody's keys ran the lab out of files
within half a minute. I blamed pushes to strangers, and with those stopped the run ended just as before, at 809,000
sockets. So I logged why each connection was opened, over 26 s:

| opened for | before | after, in 80 s |
|---|---|---|
| a query to a witness | 208,886 | 2,335 |
| an owner's keys | 91,730 | 93,177 |
| a single missing event | 4,259 | 272 |
| sockets open, at most | 496,000 | 75,000 |

On a busy machine every owner missed its 300 ms, of which the round trips take 240, and every stream then asked the same
witnesses. Now a witness gets two queries at a time, the background fetch of a room's keys (25 a second) gives way while
seven answers are awaited, and owners get up to 2 s while they are all slow. A plain server among Wade ones may then
wait 12 s for its first events. The 90,000 handshakes for keys remain, and cost about 12 s.

**We believed two witnesses over a live owner,** and let a peer's answer name the witnesses. One outsider with two names
could then plant a key for any server, ours included.

### A keyless event and no witness

If every witness is gone, a member lists the state at our join. Take two members whose lists have an event that no key proves. One is honest, and the event's server has died. The other has made it up.
They answer every request alike. To use the event lets any member write into our state in a dead server's name. To leave it out drops a true member or lifts a true ban, in a state that we then call
complete and that nobody is left to correct. Both are wrong states, and partial state is only a wait, so the room waits for a witness or the key.

## Whether it still stands

Witnesses, the bulk query and the audit stand. Because of that last mistake [nothing is counted any
more](whose-word-counts-for-a-key.md), in the audit or elsewhere, and a join asks no witness for a key.
