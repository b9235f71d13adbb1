# The caveats in the operator's pages

A model reread each caveat in the pages on disks, operating, retention, PostgreSQL, moderating and leaving Synapse as a possible bug. Two were fixed:
[what a restore revived](bugs/a-restore-revived-addresses-and-tokens.md), and [locked accounts](bugs/an-import-deactivated-locked-accounts.md). These remain. An *open* one could be fixed.

| Caveat | | Why |
|---|---|---|
| Without the ledger, a restore revives sessions, names are free, one-time keys repeat, and a rotated key is unknown | unavoidable | A backup of a server that went on and of one that did not are the same bytes. A default cannot know of a second disk. |
| What never left the server is lost with its disk | unavoidable | There is no other copy. |
| Bridges' events repeat after a restore | open | Each acknowledgement would have to be noted in the ledger. |
| Clients keep a lost room or state | open | A sync can only take back what it can name. The ledger names lost rooms, but not state. |
| A room that was left after the backup cannot be joined again among plain peers | open | The ledger knows of the leave, but has neither that event nor its ancestors. |
| A SQLite database that is put back by hand undoes purges | open | It may be the only copy, and a room cannot be hidden without being erased. |
| A restored room without a peer signs nothing | unavoidable if it lost an event | A dead peer looks like one that is cut off and has our last event. The ledger does not note sends, so a room that lost none waits too, which is open. |
| A server that does not know of its loss signs on old state in a partition | unavoidable | It looks like any other start in a partition. |
| A refresh that was lost ends in a soft logout | unavoidable | The old token may be a thief's, and the backup lacks the new one. |
| A write that the disk drops, or damage to the last commit before a power cut, may pass | open | It would take a tree of checksums over SQLite's pages, and a second sync for each commit. |
| Asynchronous replicas without a slot go unseen; the ledger of a process that never returns is not followed | unavoidable | PostgreSQL has no trace of either. |
| Messages expire late by the time that a machine was off | unavoidable | Two hours off and a clock that starts two hours ahead leave the same traces, and expiry cannot be undone. |
| Our users' events that a dead server is owed pass the budget | unavoidable | It may only be cut off, and dropping them breaks `saved`. |
| Current state, uploads and rooms with partial state pass the budget | unavoidable | They decide verdicts, or have no other copy. |
| Replaced state passes the budget | open | A late event may cite old member events and power levels. Other types, such as topics, could expire. |
| A room that is stopped on a full disk misses bans | unavoidable | A ban cannot be checked without storing its ancestors. |
| An import leaves out rooms of versions 1 to 5, guests, expiry of accounts and of refresh tokens, phone numbers, SAML, CAS, dehydrated devices and the sessions of MAS | open | Wade lacks those features. Synapse's database keeps the data. |
| An import by `5cb5c065` left holes | open | [An attempt failed](bugs/an-import-kept-a-hole-in-a-side-branch.md). |
| An import keeps only each device's newest refresh token, and no user's own rate or delayed membership | open | Wade has one refresh token for a device, and lacks the other two. The report names each. |
| An import erases what a ban or an expiry date hid, and hides nothing that is due later | open | Wade lacks MSC2228 and [MSC4293](stopping-a-raid.md). Both are off by default in Synapse. |
| Imported history counts as received on the day of the move | open | It only expires late, and retention is off by default. Synapse's times of receipt could be copied. |
| An import leaves out files that are not on the disk, and passwords that Synapse did not take | unavoidable | The first are not there to copy, and the second would open accounts that were shut. |
| `wade migrate` fails on rows whose keys are kilobytes long | unavoidable | PostgreSQL cannot index them. The operator may give them up. |
| A link in an email ends with a restart | open | Links are only in memory. The user asks for another. |
| A restart ends a `users redact` | open | The job is only in memory. The command fails, its status says so, and a second run goes on. |
| `users redact` and `media quarantine` miss what has expired, is undelivered, or lies unfetched in a room that we have left | unavoidable | We have no copy to search, and no server owes us one. |
| A purge takes a restart, and keeps files | open | [Each worker would have to let go of the room](moderation.md). A file may be used in other rooms, encrypted ones too. |
| A denied server's changes of state count, and it can read through other members | unavoidable | Otherwise our state would differ from the room's. |
| Other servers keep a quarantined file, and take a retired key for up to a week | unavoidable | The protocol can recall neither. |
| Nobody can speak while a room's policy server is down | unavoidable | The room's other servers would hide an event that lacks its signature. |
| There is no way back to Synapse, to SQLite or to an older build | open | Each would need an export. |

## Commands that are killed

[A script](../lab/audit/killed-commands/run.py) kills `restore`, `restored`, `rotate-key`, `sign-anyway`, `import`, `migrate` and `import-synapse` before each sync, rename and removal, and after each commit on PostgreSQL.
Each kill is followed by each of those commands or by a start, and then by the first again. Every case begins on SQLite. About a thousand cases found nothing.
