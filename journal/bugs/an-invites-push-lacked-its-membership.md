# An invite's push lacked its membership

**Found by** a model testing clients.

**How it showed.** A gateway got no `membership` for an invite. Sygnal reads that field to word one for iOS.

**The cause.** The specification does not have the field.

**The fix.** A member event's push has it.

**The test.** `a_gateway_hears_of_messages_invites_and_what_has_been_read`.
