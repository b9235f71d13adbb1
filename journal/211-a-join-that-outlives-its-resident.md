# A join that outlives its resident, or its answer

**The resident's disk is destroyed before its last events have spread.** The joiner then has the join's parent and the
state before it, and nobody has the grandparent. The others ask each other for that state, never the joiner, and so
never place the join or anything after it. The design excuses the grandparent, whose every copy is gone. It does not
excuse the joiner's events, nor two states from the same events.

We tried asking the server that passed the event on, once all others had denied the state, unless it was also the
author (`0567524`). That mended some of the seeds, and we took it out again. Names are cheap, so one attacker with two of
them could have had each server place a different state of its choosing, for good. That trades a divergence which needs a disk to die within
a second of a join for one that anybody can have at will, and ruling 9 forbids it.

So this is open. The cure is for the joiner to notice that nobody places its join, and to join again through another resident.
[240](240-a-join-that-nobody-can-place.md) has since done that.

**The answer to `send_join` is lost.** The user was told that the join had failed, while the room counted them in, and
their server dropped all that it was sent. In 2,000 seeds a failed join left 67 users so, and the simulator only counted them. A crash at
the same moment was already mended by joining again, and now this is too. The price is that a join which was reported as
failed may go through a little later. Sending a leave instead would need the same retries, for what the user did not ask for.
