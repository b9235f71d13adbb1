# One odd item hides no other

## The problem

One room on Synapse with the canonical alias `#club` made its whole directory a 502 for our users, and hid its sound siblings in a space. ruma's types are strict, and a peer
repeats what third parties wrote. So we went through every list that a peer gives us.

| list | |
|---|---|
| A directory's rooms; a space's children, inaccessible children and allowed rooms | Was all or nothing. Now read by item, and each room by field. |
| The servers that come with an alias | Was all or nothing, so one name with an underscore made the alias unusable. |
| `old_verify_keys` | Was all or nothing, so one mistyped old key hid the current one. |
| The updates in a presence EDU | Was all or nothing. |
| A transaction's events and EDUs, receipts, to-device messages, `servers_in_room`, a notary's documents, previews of rooms, and lists of events | Were already read by item. |
| The receipts that hint at a lost room | Stays strict within one EDU. It is only a hint, and the next does as well. |
| A template's parents and auth events, and `verify_keys` | Stay strict. The peer writes those itself, and we must not sign less than it asked for. |
| The lists of Wade's own extensions | Stay strict. They are written from the same types. |

## Options

Dropping a whole room for one odd field needs no type of our own, but the room would vanish from a list in which Synapse's users see it. ruma's `compat` features cover empty strings and nulls, and not a malformed ID.
So [two small types](../crates/wade-net/src/tolerant.rs) read a field or a list and leave out what is malformed. They keep each item as text meanwhile, since a tree of hostile JSON takes a hundred times its length.
