# Device lists, under partial state and in huge rooms

## The problem

A client encrypts for the devices that it knows. If a change to somebody's devices does not reach it, messages cannot be read, and nobody
sees an error. The specification has a server tell every server that shares a room with the user, and has each of those tell every
client that does.

Both halves go wrong for Wade.
- **Size.** One login by one of 180,000 members would be 2,400 transactions, and would wake every client in the room.
- **Partial state.** We do not know who shares a room. The resident may leave a server out, and a kick that we accepted may prove false.
  A copy of somebody's keys is valid only while their server tells us of changes, and we may be wrong about that too. Complement's
  `tests/msc3902` has seventeen cases of this, four of which are skipped because Synapse does not handle them.

## Options

Only the second was built (`389e6a9`). The first is known from Synapse.

1. **Do work when membership changes.** Keep a table of who shares a room with whom. Drop copies of keys at each leave, keep lists of
   updates to replay at the end of a resync, and undo both after a correction. Each join and leave costs work, and every path that changes the
   state needs its own hook. The cases that Synapse skips are hooks that are missing.
2. **Keep versions, and work out what is owed from the state as it is.** Nothing happens in a room's writer, and no path needs a hook.

## The choice

**Outgoing.** Each user's list has a version, and we store for each server the last version that it fetched or was sent. A server is owed an update if it
shares a room with the user and is behind. One task works that out after a change, after a restart, when a server enters a room, and when a room's
state turns full. Looking again is always safe. That also covers a server whose join reaches us late, after it has fetched the list.

A newcomer that had not fetched the list is not told of changes from before its join reached us, even if by its own clock it was in the room by then.
It has no copy, and its clients were told to fetch every member's keys when they joined.

Only the latest change is sent. A server that missed the one before notices by `prev_id`, and fetches the whole list.
A list that has become empty is given with [one device that has no keys](bugs/synapses-users-kept-encrypting-for-devices-that-were-logged-out.md).

**Who needs it.** In an encrypted room, and in one of up to a hundred members, every server and every client is told. In a larger
unencrypted room no client is told, as the specification allows, and only the servers that have asked for the user's keys are. A server that never
asked has no copy that could go stale. So a login in the 180,000-member room causes as many transactions as there are servers that asked, and not 2,400.

**Incoming.** An update only ends our copy and is recorded for the tracked rooms that the user is in. Keys are fetched when a client asks. A copy is kept in
memory with the two member events that showed a shared room, and is used only while both are in that room's state. A leave, a rejoin and a
correction all end it, and none of them has to know that it exists. Under partial state only a join that came after ours counts.

**Syncs.** `changed` and `left` are the difference between two states, which costs what changed, together with the recorded updates. When an
encrypted room's state turns full, that difference is every member who was omitted. Updates about users who were not known to be members are kept, up to a thousand
for a room, and are reported then.

**After a restore,** one-time keys are discarded and every version jumps ahead, so that peers fetch the lists again.

**After a loss that nobody tells us of,** the versions jump at the first sign of it: an event of ours comes back, a client shows a token from the lost time, or
a room that we join for the first time counts our users in already. From then on each room's members are announced as they turn up, in rooms of any size, even those who have no account any more.
Announcing everything after every start would need no sign, but would have every client in every encrypted room fetch all our users' keys at each upgrade.
Without a sign, a server that writes to a device which does not exist is told to fetch that user's list again.
A user can invent a token, so the versions jump only once in a run, and one-time keys are left alone.

Updates from other servers are lost with the disk too, and we had acknowledged them. In the audit's `lost-disks`, seed 7101, a client that slept through the lost seconds never heard of a new device.
Nothing says whose updates those were, so at the same sign our clients are told that every other server's member of a tracked room has changed.

## What failed

- The first plan sent updates only to servers that had asked, in every room. It is enough for correctness, but the specification and Complement
  expect the others to be told too, so it is kept for the rooms where that is costly.
- The first version of the key routes held one lock for the whole server while it claimed keys, so a stranger's large claim stalled every upload.
  Locks are now by user, a stranger may name a hundred users, and strangers together get ten of a device's one-time keys an hour and then its fallback key.

## Whether it still stands

Yes, with these limits. None was measured at full size.
- Whoever joins a large encrypted room gets all its members in `changed`, once.
- Copies of other servers' keys do not outlast a restart, so a query then fails for a server that is down. Clients retry.
- A server that fetched a list while it was a stranger is remembered only if fewer than sixteen strangers are. After that the list is announced to every
  server that enters one of its user's tracked rooms.
