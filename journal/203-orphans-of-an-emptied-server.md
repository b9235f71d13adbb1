# The orphans of an emptied server

`fanout-gaps` broke `saved` on seed 51: four plain peers lacked one message. They had been cut off when it was sent, and its
server lost its disk before they were back. By all signs they then hid the hole as Synapse does, which is the
limit that [127](127-stand-ins-hide-a-hole.md) foresaw: their heads showed nothing, so no tutor pushed it.

A server on an *old* disk pushes its recovered events again ([126](126-when-our-own-events-come-back.md)). One on an empty disk
cannot, since they lie before its new join and it does not fetch them. But it gives itself away: it asks a resident
to let in a user who is in already. That resident now puts the server's events among its last 4,096 into its own outbox,
once each, where history is shared. Peers drop the duplicates.

It is no help if the server never returns, or if its first user back is a new one. Taking any join from a server
that is in the room as the sign would cover the second, but Synapse sends those while its state is partial.
