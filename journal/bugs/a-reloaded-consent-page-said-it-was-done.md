# A reloaded consent page said that it was done

**Found by** a model testing clients and connectors.

**How it showed.** After single sign-on, a reload of the consent page said "That has been done" before anything was approved.

**The cause.** The form that only opens a page was taken for one that acts.

**The fix.** Its repeat says that the page has expired, as after a login by password.

**The test.** `a_reload_of_the_consent_page_does_not_say_that_anything_was_done`.
