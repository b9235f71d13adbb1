# Back and Reload logged in again

- **Found by** a model using the pages in Chromium.
- **How it showed.** The next user of a tab got the account page.
- **Cause.** A login form was accepted any number of times.
- **Fix.** Each form has an ID that works once, for an hour, and not across a restart. Pages also ignore the second click of a double click. The status page warns of a slow answer, and shows nothing until its own session is answered.
- **Test.** `a_login_form_that_a_browser_sends_again_lets_nobody_in`. The clicks and the status page have none.
