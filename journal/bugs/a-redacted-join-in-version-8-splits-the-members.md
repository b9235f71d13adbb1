# A redacted join in version 8 splits the members

**Found by** a model that replayed other homeservers' bug reports.

**How it shows.** A restricted join in a room of version 8 is redacted. A server that joins later rejects it, and so lacks that member and their messages.

**The cause.** In that version a redaction strips `join_authorised_via_users_server`, and the rules reject what is left. Version 9 exists to mend that.

| option | |
|---|---|
| Give servers the join whole | That hands out the very name that was redacted, and it is erased from the disk in time. |
| Reject it here too | Redacting a name would remove its user, and undo all that they have done since. |
| Infer the authorizer from the auth events, and demand every signature that the copy bears | No order or witness would matter. But a member could add a false signature to its own join, and have newcomers drop it once it is redacted. |
| **Infer it from the auth events, once a witness's state has the join or rests on it** | Built, on the list of [doubtful levels](../stripped-levels.md). Anybody can cite a moderator, so a pushed copy alone counts for nothing. |

No choice agrees both with the servers that were there and with a Synapse that comes later. Upgrading the room ends it.

The authorizer is saved beside the join, and the rules read it as if it were in the content. So resolution still drops the join if its authorizer's power loses.
The same record is made when we erase such a join ourselves. Until then a server that had been there would have rejected it too, in any fork after `redacted_for`.

**The tests.** `a_newcomer_to_a_room_of_version_8_counts_a_redacted_restricted_join`, and those in `tests/redacted_joins.rs` of wade-rooms.
