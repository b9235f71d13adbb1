# An owner gets 300 ms, and then others are asked

In the graveyard room 30% of the servers are dead and half of those never answer, yet their
signatures are on the state that we must check. Waiting for them costs a connect timeout. Taking
the resident's word for every key is quick, but then the resident could forge the events of live
servers too, which ruling 9 forbids.

My first plan was a race: ask owner and witness at once, use the first answer, and let the owner's
replace it later. The witness nearly always wins that race, because its connection is open, and by
the time the owner corrects the key the forged event has been accepted. So nobody else's word counts
until the owner has had 300 ms, a cold HTTPS request at 80 ms a round trip. Its request runs on
after that, but no longer holds one of the 128 places, so silence costs no more than slowness.

On loopback, with three in ten servers accepting TCP and then saying nothing:

| servers asked | until every key was usable |
|---|---|
| 60, as in a join | 0.30 s |
| 2,400, as in a resync | 2.5 s |

Working through the cases found a worse hole than the race. A witness can invent a *new key ID*
for a live server. The owner's document does not contradict it, since it does not mention it.
Refusing such keys is no answer either, because real servers lose keys and their old events must
still verify. The rules now are:

- A key that a reachable owner does not list needs two witnesses, or a notary.
- Between witnesses the majority wins and a tie settles nothing. A second-hand key is replaced only
  by more witnesses, or whoever sent the next event could replace it.
- A signature that fails under a second-hand key is "key unavailable", never "forged".
- A second-hand key authenticates no request, and as a notary we do not pass it on.

That left the largest hole open: the witness was whoever had handed us the event. Journal 080 says
who the witnesses are now, and what an attacker still needs.
