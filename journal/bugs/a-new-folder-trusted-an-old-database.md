# A process on a new folder trusted an old database

**How it showed.** PostgreSQL lost commits, and the only process was lost with its machine. Its replacement handed out a one-time key for the second time.

**The cause.** A folder without [a note of the last commit](lost-commits-went-unnoticed-after-a-stop.md) was taken to say that nothing was lost.

**The fix.** It says nothing. A process that has neither a note nor seen its predecessor at work discards the one-time keys, and announces the device lists anew.
Its rooms are compared with their peers, as after any start. `wade migrate` and an import leave a note.

**The tests.** `nor_though_their_folders_are_gone_too`, `a_restart_and_a_takeover_keep_the_one_time_keys`.

**The cost.** After such a start, a device that stays offline can be reached only by its fallback key. The first start after an upgrade from a build that left no note is one.

## What cannot be fixed

Take two histories. In both, one process stops. In the first, nothing more happens. In the second, another process serves for a while and is lost with its folder, and the
database then goes back to where the first left it. The database and the remaining folder are the same in both, to the byte, so no start can tell them apart.
Only those who were answered know, and they are heard already: [a peer that has our lost events, and a client with a lost token](../lost-disks.md).

To assume the loss at every start is no cure. It brings no commit back, and each restart would take every offline device's one-time keys, and make every
other device upload more, until it forgets the private halves of keys that are in use. `nor_though_all_that_is_left_is_from_before_them` is expected to fail.
