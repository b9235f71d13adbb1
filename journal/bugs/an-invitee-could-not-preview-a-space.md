# An invitee could not preview a space of version 12

**Found by** a model testing clients and connectors.

**How it showed.** `/hierarchy` gave 403 to a user who was invited to another server's space, and `/room_summary` without `via` gave 404.

**The cause.** Only the server in the room's ID was asked, and from version 12 there is none.

**The fix.** The servers that the user's invite or knock names are asked too.

**The test.** `only_an_invitee_can_preview_a_private_space_whose_id_names_no_server`.
