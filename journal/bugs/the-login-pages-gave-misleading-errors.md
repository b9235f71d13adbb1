# The login pages gave misleading errors

**Found by** a tester.

**How it showed.** A link that was cut short showed a parser's error. A refused registration showed its error above the login form, and emptied its fields. "Wrong username or password" came though nothing had been typed.

**The cause.** Pages passed on the errors that were written for the API, and the login page had one place for any notice. The third came from the check that the password has not changed during a visit.

**The fix.** A page says that its link is incomplete, or that it has expired. A refusal stands in the form that was sent, which keeps all but the password.

**The test.** `a_link_that_is_cut_short_is_called_that`, `a_refused_registration_is_explained_in_its_own_form_which_keeps_the_name` and `a_page_whose_user_has_changed_their_password_has_expired`.

**The cost.** None.
