# An owner needs a witness to unsay an event

[080](080-whose-word-for-a-key.md) left a hole: what a false second-hand key had verified stayed for good,
even once the owner was back with the true one.

The obvious fix is to withdraw whatever fails under the owner's key. It has two faults.

- Any server could then split a room. It stays silent while we join, and afterwards publishes another key under the
  old ID. We would drop its events and all that cites them, and the servers that met it earlier would not. A
  reinstalled server does the same by accident.
- A resident that invents a key must sign the owner's *true* events anew with it, since signatures are outside the
  event ID. Those fail under the true key too, and must stay.

Asking the witnesses for the key again does not help: an honest one refetches it and repeats the owner's new word.
What lasts is the events. So a contradiction only opens a *dispute*, saved with the keys. An audit then finds that
server's events that no longer verify, and asks the owner and every witness for each by `/event`:

| answers | finding |
|---|---|
| anyone has a copy that verifies | it is genuine, and that copy replaces ours |
| some witness denies it, and no fewer deny it than have it | it is forged |
| otherwise | it stays |

A forgery counts as failing its own auth events, so the ordinary review withdraws it and all that cites it. It is
also cut out of the states that we were told, and witnesses are asked what belongs there. The audit is repeated,
for about three days at most, while any witness is silent, and a later pass can overturn a finding. Genuine events
that failed under the false key needed nothing new: they were parked or still wanted, never refused. Owners that we
know only second-hand are asked again every hour.

An ordinary event pays nothing. I chose one scan of the room's events for each pass over an index by signer.

**What is left.** One honest and one lying witness look the same whichever side the owner is on, and the owner breaks
that tie. So an owner with as many accomplices among the witnesses as there are honest ones that hold its event can
unsay it, on servers that never had its key first-hand. And a forgery stays if its owner never returns, or if more
witnesses claim to have it than deny it. The create event is never withdrawn.
