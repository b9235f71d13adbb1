# An import ended a device's older tokens

**Found by** a model rereading the operator's pages.

**How it showed.** A bot had logged in twice as one device on Synapse. After the move, its first token got a hard logout.

**The cause.** A device has one access token in Wade, and the import took the newest.

**The fix.** The older ones are kept with their expiry, and work until the device's session ends: by a logout, or by a new login as that device.

**What is left.** An older refresh token ends in a soft logout, and the report lists it. Earlier imports are not mended, since they never had the tokens.

**The tests.** `both_tokens_of_a_device_work_after_an_import`, `a_new_login_ends_an_imported_older_token_despite_a_restore`.
