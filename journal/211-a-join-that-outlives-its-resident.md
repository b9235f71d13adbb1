# A join that outlives its resident, or its answer

**The resident's disk is destroyed before its last events have spread.** The joiner then has the join's parent and the
state before it, and nobody has the grandparent. The others ask each other for that state, never the joiner, and so
never place the join or anything after it. The design excuses the grandparent, whose every copy is gone. It does not
excuse the joiner's events, nor two states from the same events.

Ruling 9 forbids trusting one peer *when others can be asked*. So once the others have denied it for as long as sets an
edge aside, we ask the server that passed the event on, unless it is also the author. Two servers in league can thus
have a state of their choosing placed, made of signed events that their own auth events allow. Synapse takes the word of
whoever gave it the event from the start.

It does not help if the joiner had not yet got the state, or if the oldest event that survives is one that it has only
as history. Nobody then knows a state from which the join follows. The cure would be to join again through another resident.

**The answer to `send_join` is lost.** The user was told that the join had failed, while the room counted them in, and
their server dropped all that it was sent. In 2,000 seeds a failed join left 67 users so, and the simulator only counted them. A crash at
the same moment was already mended by joining again, and now this is too. The price is that a join which was reported as
failed may go through a little later. Sending a leave instead would need the same retries, for what the user did not ask for.
