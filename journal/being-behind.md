# Being behind

## The problem

A server that came back after a night answered and signed as if it were current. Testers showed [a lost promotion, lost bans and a false word for a banned user](bugs/a-stale-edit-undid-the-nights-promotion.md),
and [a dozen unflagged wrong states](bugs/a-change-that-waited-raised-no-flag.md). In each the server knew better: it had heard a witness's heads, or held the change.
But that knowledge lay in a comparison, the spool or the key queue, and was gone when those returned.

## What was built

The engine has one record of what it knows and has not applied. [Rulings 36](../docs/rulings/sending.md#36-what-needs-the-present-waits-for-it) and
[39](../docs/rulings/state.md#39-a-room-that-is-not-current-says-so) say what follows from it.

- **Nothing tells the record that an event was applied.** There are a dozen ways out of the pending events, and one that was forgotten would keep the flag up for good. Each commit looks at the oldest change, and at one event of each witness.
  It drops what is done with, and stops at the first that is not. That is a constant cost for each entry. The older reason for the flag had scanned all pending events at each commit, and has an index now.
- **Each witness has two lists.** The older takes no more events, so a wait for it ends however busy the room is. A request thus waits for twice the room's lag at most.
- **Those who learn of a backlog do not wait for the writer.** It is slow just then, and the first question after a start would have passed for unanswered. They leave a note, and one job takes all the notes.
- **The flag is in the mark without a new layout.** A rise or a fall counts as a notice, and the two counts are saved.
- **A refused edit is remembered.** A client repeats a request that got 503, and by then the gap may be full. The repeat is held to the state that the first had seen.

## Other options

None of these was built.

| | |
|---|---|
| Only flag | Clients ignore the flag, so the promotion is lost all the same. |
| Keep the room shut until it is level | A moderator could not stop a raid, and nobody could speak for minutes. |
| Wait for all that we have acknowledged | A member could hold up every change with one invented parent. Whoever can change levels or settings is a witness anyway. |
| Flag at once for any head that a witness names | In a busy room some head is always on its way, so the flag would never fall. |
| Attest members' own keyless changes, as those that use power are | That takes a witness which serves the event, and a resident that lacks the key has none. An attested leave also keeps its user from reading, which a member could forge. |
| Make the tombstone conditional on the copied state | Any member who may send some state could starve the upgrade. |

## Wrong guesses

- I first took a deeper entry in a slot to have replaced a waiting change. A raider's new name would then have ended the flag for his own ban.
- I first flagged any keyless event that a member gave us. But a member may forge a moderator's ban, and that must change nothing. It now takes a witness, unless the member could have signed its like under a name of its own.
- I first counted all that a witness pushed. But it also passes on a member's event whose parent is invented, as a tip. Now only what it has signed counts, which descends from its heads.
- I first let kicks go on, since they only take away. A tester kicked a user whom the night had banned. The kick won in resolution, and so was an unban. Kicks now wait, and a ban stops a raid as well.
- I first had every ACL wait, since a stale one drops the night's denials. An older test then showed that a witness which withholds its heads could not be denied.

## What is left

- A stricter setting goes on unless its slot is known to have changed. So it replaces a change of the night that we have not seen. [To merge the two failed](bugs/a-stricter-setting-replaced-an-unseen-one.md).
- A client that reads the levels behind a backlog, and writes only after the gap is full, is not refused. It has been sent the new levels by then, as in any race between two moderators.
- If no witness is in reach and a mere member gives the backlog, changes wait [only after a start](bugs/a-members-backlog-made-nothing-wait.md).
- A member whose invented parents a witness builds on keeps us [a few seconds](bugs/a-member-held-up-changes-through-a-witness.md) behind that witness.
- The searches and the spool still go by their own timers for being behind.
