# A restart lost status messages

**Found by** a model testing clients and connectors.

**How it showed.** A status message was gone after a clean restart, and clients do not set it again.

**The cause.** Only the time of each user's last activity was saved.

**The fix.** The status is on disk before the request is answered. Deactivation removes it from there.

**The test.** `a_status_message_and_its_removal_outlast_a_crash`.
