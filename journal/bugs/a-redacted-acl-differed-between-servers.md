# Servers enforced different ACLs after a redaction

**Found by** a model that reviewed an earlier fix.

**How it showed.** A server that had an ACL whole went on enforcing it. One that had it only stripped enforced the one before, and a newcomer none.

**The cause.** We gave peers the redacted copy, and a newcomer does not know the state before an old ACL.

**The fix.** Other servers get an ACL whole even if it is redacted. One that we hold stripped is sought from Wade members, whether or not we hold its redaction. Meanwhile the state before it is sought, and the ACL there applies. Clients are shown the redacted form.

**The tests.** `redacted_acls.rs` in wade-rooms.
