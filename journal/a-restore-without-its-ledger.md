# Without its ledger, a restore ends all sessions and closes registration

## The problem

The ledger lies beside the data folder, so by default it is lost with the disk. A restore then revived every session that had been logged out since the backup,
a thief's included. After an empty disk anybody could register an old name, and got its memberships and power once its rooms came back. Both had expected failures.

Nothing can tell which sessions had ended or which names were taken: the disk is the same bytes with and without that change. So the choice is only between assuming all and assuming none.

## Options

### What to assume of sessions

| | a thief's session | an honest user |
|---|---|---|
| None has ended, as before | works again | notices nothing |
| Delete the devices | ends | loses their encryption keys |
| **A soft logout of every device** | ends | logs in again, and keeps the keys |
| That, and remove every password | ends, and so does a stolen password | needs an admin or an email |

A soft logout keeps pushers, which would go on sending a thief's phone each message, so we drop those and the delayed events too. The last row locks out everybody who has no email address, so it is an option, `--reset-passwords`.

### When to act

- **In `wade restore`.** The operator sees it at once. But the guide says to take the ledger along to another machine, and a story already copies it after the command. A planned move in that order would log everybody out for nothing.
- **At the first start.** Chosen. The command notes in the database what is due and says so, and until the start the operator can bring the ledger or give `--keep-sessions`.

A failover of PostgreSQL that loses commits is also a known loss, and the new process may have no ledger of it. We do not log everybody out there: nobody chose that moment, and the other process's ledger is still to come.

### What counts as a ledger

A folder is not enough, since every start makes one. We go by its note of the last commit, which is written only once a server runs. A note from before the copy's last ledger entry is that of a stale ledger, and counts as none.

We also meant to distrust a ledger that shows no loss when the operator says `wade restored`, since it was probably in the same snapshot. But it looks just like the ledger of a server that did nothing after the copy, and
the command is also used after a damaged log and to reopen rooms. So it only prints that it trusts the ledger, and how to say otherwise.

### The second restore

The first start makes a new ledger, which knows nothing of the time before it. A second restore of the same backup would trust it, and revive the sessions after all. So the logouts and the closing are entries of that ledger.

### The refusal

A known lost name gets `M_USER_IN_USE`. With that code for every name, a client says "try another", for ever. A closed registration gets 403, which clients show as such.

## What is left

A snapshot that is put back with its ledger, and of which nobody tells the server, still revives sessions. So does a loss that only a peer's event shows, since by then the server has been serving those sessions.
