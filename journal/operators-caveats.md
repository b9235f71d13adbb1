# The caveats in the operator's pages

A model reread each caveat in the pages on disks, operating, retention, PostgreSQL and leaving Synapse as a possible bug. Two were fixed:
[what a restore revived](bugs/a-restore-revived-addresses-and-tokens.md), and [locked accounts](bugs/an-import-deactivated-locked-accounts.md). These remain. An *open* one could be fixed.

| Caveat | | Why |
|---|---|---|
| Without the ledger, a restore revives sessions, names are free, one-time keys repeat, and a rotated key is unknown | unavoidable | A backup of a server that went on and of one that did not are the same bytes. A default cannot know of a second disk. |
| What never left the server is lost with its disk | unavoidable | There is no other copy. |
| To-device messages and bridges' events repeat after a restore | open | Each acknowledgement would have to be noted in the ledger. |
| Clients keep a lost room or state | open | A sync can only take back what it can name. The ledger names lost rooms, but not state. |
| A room that was left after the backup looks joined among plain peers | open | The ledger knows of the leave, but has neither that event nor its ancestors. |
| A restore undoes purges, and redactions that no peer has | open | The ledger has no entries for them. |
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
| There is no way back to Synapse, to SQLite or to an older build | open | Each would need an export. |
