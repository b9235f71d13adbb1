# An upgrade turned encryption off

**Found by** a model testing clients and bridges.

**How it showed.** The successor of an encrypted room was not encrypted.

**The cause.** A redacted setting was not copied.

**The fix.** Any encryption event turns it on in the successor.

**The test.** `an_upgrade_keeps_encryption_on_after_a_redaction`.
