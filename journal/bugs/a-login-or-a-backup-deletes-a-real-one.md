# A 501st login deleted a real device, and a 17th backup a real backup

**How it showed.** A script's logins ended a phone's session, with the room keys that waited for it. Empty backups pushed out the only one
with keys.

**Cause.** The oldest went, whatever it held.

**Fix.** Only a device without keys or messages goes, or a backup without keys. If there is none, the new one is refused.

**Test.** `one_login_too_many_ends_only_a_device_that_has_no_keys_and_no_messages`,
`one_backup_too_many_replaces_an_empty_one_or_is_refused`

**Cost.** A user with 500 devices that all hold something cannot add another until one is removed.
