# A redacted join in version 8 splits the members

**Found by** a model that replayed other homeservers' bug reports. It is open.

**How it shows.** A restricted join in a room of version 8 is redacted. A server that joins later rejects it, and so lacks that member and their messages.

**The cause.** In that version a redaction strips `join_authorised_via_users_server`, and the rules reject what is left. Version 9 exists to mend that.

| option | |
|---|---|
| Give servers the join whole | That hands out the very name that was redacted, and it is erased from the disk in time. |
| Reject it here too | Redacting a name would remove its user, and undo all that they have done since. |
| Infer the authorizer from the auth events and signatures | Not built. Wade servers would agree with each other, but would accept a join that the specification rejects. |

No choice agrees both with the servers that were there and with a Synapse that comes later. Upgrading the room ends it.

**The test** is the story `a-redacted-join-in-version-8-does-not-split-the-members`, which is expected to fail.
