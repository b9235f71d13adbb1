# Small wrong answers to clients

**How it showed.** A user could shut their own server out with an ACL, or reject a server notice by setting their member event. A room whose
name was redacted had no heroes, `/notifications` lacked invites, and one unstable event type was sent under its stable name.

**Cause.** The first two checks were missing from the route for state. The summary read the unredacted event. Only joined rooms were listed.
ruma reads the unstable type as an alias.

**Fix.** Both are refused. The summary reads what clients are shown, and is sent again after the redaction. Open invites are listed. A draft
keeps the type as its client spelt it, and `/relations` looks for it under that name.

**Test.** `an_acl_that_shuts_out_our_own_server_is_refused`, `a_user_has_one_room_for_notices_and_must_join_it_before_leaving_it`,
`a_room_whose_name_is_redacted_has_heroes`, `open_invites_are_among_the_notifications`, `an_event_has_the_type_that_its_client_gave_it`.

**Cost.** A test that wants an ACL to shut out a peer must give the two different hosts.
