# Email addresses were mishandled

**Found by** a model testing other servers' bug reports.

**How it showed.** `Strauß@` did not log in as `strauss@`, a domain with an umlaut needed SMTPUTF8, and a reset that met one 451 was dropped.

**The cause.** Addresses were only put in lower case, domains were sent as typed, and a reset was tried once.

**The fix.** An address is known by its case-folded form, and stored ones are folded at the start. Mail goes only to the spelling that was confirmed, since another may be a stranger's.
Domains are sent in ASCII, and a reset is tried for as long as its link is valid.

**The test.** `an_email_address_is_handled_as_the_standards_say`, `a_reset_goes_to_the_spelling_that_was_confirmed`, `folding_stored_addresses_changes_nobodys_mailbox`.
