# A restart ended the links in emails

**Found by** a model reading the caveats in the docs.

**How it showed.** A link that was mailed before a restart was refused after it. An email for a reset that waited for the SMTP server was never sent.

**The cause.** Links were only in memory.

**The fix.** They are stored by the hash of their token, with a digest of the password that they depend on. An email that is sent again, or after a restart, has a new token for the same session. Using one ends them all.

**The tests.** `a_link_in_an_email_outlasts_a_restart`, `a_reset_is_mailed_and_works_once_though_the_server_restarts_at_each_step`.

**The cost.** A table, `email_links`, and a commit for each request, which a full disk refuses. An expired row, with its address, stays until the next link is made.
