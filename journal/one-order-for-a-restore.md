# A restore is recorded by its command, and done by the first start

## The problem

Testers found a dozen ways to get back a password, a session or redacted text by following the guide. They had one cause. `wade restore` and `wade restored` changed the database themselves,
and the first start then redid the ledger over that. So the result depended on whether the ledger was there at the command or came after it, and a command, which keeps no ledger, left no trace for the next restore.

## What is built

[Ruling 40](../docs/rulings/restores.md). The commands save a `PendingRestore`. `Plan` works out what follows from it, and both the printing and the start use that.
The start does its work before it keeps the ledger, and holds the new entries in `ledger_entries`, from which the ledger is filled. So they are committed with their effects, and an export needs no ledger of its own.

The first version recorded only the options. But on PostgreSQL the command may be run for one process and another may start first, which then logged everybody out and missed the first one's entries.
So a command also records what its ledger has and the database lacks, and whether that ledger is complete.

The commands still tell the rooms to catch up, and discard the one-time keys. No option and no ledger changes that, and `wade sign-anyway` has to come after it.

## When a ledger is complete

| option | why not |
|---|---|
| Its note of the last commit is not older than the copy, as before | A ledger that began on an empty disk, or on an older backup, has such a note. |
| It says at what time it began, and answers for later copies | That was the first design. A standby's ledger begins at its takeover, and is rightly complete for earlier dumps, since it is filled from the database. The ledgers of earlier releases have no such time. And it trusts a clock. |
| It names the run in which it began | No clock, but the same two faults. |
| **It has each of the copy's entries, or a later one on that subject** | Chosen. It needs no new format, and covers a stale ledger too. |

The last has a gap. A newer backup with no entry of its own looks like the one on which the ledger began. The precautions close it, since one entry ends every earlier session of whichever copy.
With `--keep-sessions` there is no such entry, and the operator has said that nothing happened.

A ledger from the same snapshot as the database passes every one of these tests. It is the same bytes as that of a server which has lost nothing, and `wade restored` is run on those too:
to open closed rooms, or just in case. Counting it as none would now remove all their passwords. So that is still a known issue, and the command says what to do.

## A command is a run too

Two rules ask whether a server has gone on without an entry: a lost purge takes no room that was used since, and an undone deactivation takes no data that may be newer.
They went by the runs, and now the command's run comes before the redoing. So a pending restore says where its first command began, which took a column.

## A redaction whose sender is out

We could have kept the signed event in the ledger. But its parents may be lost too, and then no peer accepts it. Every server honours a redaction from its target's own server, so another member's name is used.
Clients then show that member as the one who removed it, which is the lesser wrong. Another moderator's power is never used, since the first may have lost theirs for abusing it.

A target that is not here is not fetched first, since the peers that have it may be away. The redaction is signed without it, unless no other server is in the room.

## What it costs

- A start after a restore reads the ledger a few times more. Other starts make one more query.
- Showing or storing an event tests one more bit in memory.
- Sending a delayed event waits for the ledger's disk. A redaction has a second line there, which 9ad26035 can read.
