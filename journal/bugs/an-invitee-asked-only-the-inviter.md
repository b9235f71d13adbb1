# An invitee asked only the inviter's server

**Found by** a model checking a record of clients' requests.

**How it showed.** Accepting an invite gave 404 while that server had partial state, and for good once it had left.

**The cause.** Only a rejection tried the other servers that the invite names.

**The fix.** `servers_for` names them for every handshake, last.

**Test.** The story `an_invite_can_be_accepted_though_the_inviters_server_cannot_serve_the_join`.
