# One gate decides who reads and acts

## The problem

[Attested changes](attested-changes.md) and a witness's reports kept a user from a timeline's messages. Testers then read the same text by push and `/notifications`, read later topics, invited strangers, and were vouched for.
Thirteen cases had one cause: each route read the bare membership, and had to remember each kind of restriction by itself.

## Options

Only the last was built.

| option | what goes wrong |
|---|---|
| Add the test to each route | It is how we got here. A sync alone has a timeline, a state, a summary, heroes, typing, receipts and sticky events. |
| Filter events, as for messages | A state is no list of events. Every later topic and member would need its own test, on the path of each sync. |
| Record a departure, as for a real ban | Clients would show a ban that one witness may have made up, and a false one could not be taken back cleanly. |
| Stop the user's reach at the restriction, computed at each read | When it is lifted nothing remembers it. A client whose token is from that time then lacks the state's changes for good. |
| The same, and send the whole state after any lift | Every user of the room pays, after each of a raid's bans. |
| **The writer keeps a *hold* for each user: the last mark before it, and the first without it** | Built. |

## The choice

`Gate` is one function of the state and of the lists of restrictions. The writer asks it about our users in each commit that has changed either, and the view asks it about other servers.

A sync is the difference between two marks. `View::position_for` moves any position that lies in a hold back to the hold's beginning, and a sync applies that to both of its ends.
So it is empty during the hold, and afterwards it begins where the client really stands. Pushers and `/messages` do the same. No token has changed, and nothing is repaired after a lift.

The safe question has the plain name. `View::is_joined` and `UserRoom::joined` now ask the gate, and so does the one function through which the engine signs.
The few callers that keep books use `is_listed_as_joined`. The store's records of membership can still be read outside the room engine, since clients are told their membership from them.
Some fifty files do, most of them to keep books of joins and leaves, so no type can forbid it. A tidy test lists each with its reason, and fails for a new one.
And the tests that walk all routes run under an attested, a pending and a reported ban, and behind a backlog.

Anybody can send a ban that cites old power levels and an invented parent, and it then waits for ever. So a pending or rejected restriction holds only if the confirmed state gives its sender the power.
The older tests of a single message without a state still count every such ban. They withhold little, and also cover a moderator whose promotion we lack.

[A server whose removal is pending](bugs/a-pending-ban-kept-nothing-from-its-server.md) has a hold of its own.

## What we got wrong first

- **The departure.** Once the key came the ban counted, and the user's departure was recorded at the present state, with every later topic in it. A held user who left got the same. Both now keep the state of the hold.
- **The end of a hold in a quiet room.** The list of rejected restrictions was pruned before the commit that ended the wait for witnesses, so the hold lasted until the next event.
- **Depth.** A kick or a leave first counted if it was deeper than the stay's beginning. A user's own leave, pending for good on a lost branch, then kept their server from the state after they had joined again.
  So did a ban that had lost. Now a removal must cite the stay, and only a pending ban goes by depth too.
- **Far ahead.** A test's pending ban of another server's user had no effect. Its depth had put it in the spool, where the gate does not look.

## The price

Without a restriction a commit tests four lists for being empty, and a reader one map. With an attested one, a commit that changes that list reads the member events of each of our users in the room.
A hold that ends counts as a correction, so unread counts are worked out again.

A moderator's ban that waits for a lost parent holds its target for good. So does one that a witness has forged for a dead moderator, until a living one undoes it.

## What is left

- **The spool.** A removal of another server's user that waits there is not known to the gate.
- **A restart** makes a reported removal that has already lost hold its user again, until no event waits.
