# A stranger's key holds up whoever brings its join

A plain peer takes one transaction at a time from each server, and does not answer until it has checked the events.
For a newcomer's join that means fetching a key: three round trips. My first plan gave each peer one carrier, for one
warm connection and full transactions. Ten joins in a second then queue behind each other's keys.

Measured on ten joins in one second, through two residents, with 20 founders and 120 live plain peers. The figure is
from when a join was due until a peer had the newcomer's first message, over all 1,200 pairs; each join returned after
0.5 s. One run each, on the slowed clock of [191](191-the-origin-hands-out-shares.md).

| | median | p99 |
|---|---|---|
| one carrier for each peer | 2.19 s | 2.96 s |
| detours, and carriers check a join before they pass it on | 1.38 s | 1.72 s |
| **detours, and carriers check it meanwhile** | **1.05 s** | **1.11 s** |
| the direct mesh, which is at its best with so few peers | 0.96 s | 1.09 s |

**Detours.** A stranger that comes within a second of another goes by carriers from further down each peer's ranking,
so that the keys are fetched side by side. Those connections are cold, which costs two round trips, and so a lone
stranger takes the usual way. Its first messages follow its join on the same carriers, through the same queues, and
cannot overtake it. At first each resident counted only its own strangers, and both sent their first the usual way,
where one's join held up the other's message. A resident now also counts those that it is asked to carry.

**Passing on first.** A carrier lacks the newcomer's key too, and fetching it before the peers begin to costs a third of
a second. So it checks at once only what needs no key (format, hashes, room, ACL, and who is in the room), pushes, and
takes the events in meanwhile. That cannot forge anything, since each peer checks for itself. What it could do:

- *Make us a megaphone for junk.* A server whose event is not accepted here within 8 s is turned away for a minute, and
  all commissions together may cost 40 Mbit/s, half of that for one server. An agent checks first, or its carriers
  would turn it away for a newcomer's fault. A resident can still be turned away for a joiner whose key only it can get.
- *Leave us unable to fill a gap.* Synapse asks the bearer of an event for its parents, once, and drops the event if
  they do not come. So `/get_missing_events` waits until we have placed an event that we passed on.

The two losers were a line each, switched by hand, and were never committed.
