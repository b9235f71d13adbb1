# A form that was sent twice reported failure

- **Found by** a model using the pages in Chromium.
- **How it showed.** A change of password, a reset, a registration or a consent succeeded, and its repeat said that it had not. A device that was logged out by its link gave "There is none to log out". Back and Reload after a logout still gave the next user of a tab the account page.
- **Cause.** The first request had spent the ticket or the link.
- **Fix.** The page that ends a visit is kept for ten minutes, and given to the same form again. A repeated registration says that the account exists, and asks for a login. So does any repeat whose page would carry a ticket.
- **Test.** `a_form_that_is_sent_twice_reports_what_it_has_done`, `a_form_of_the_account_page_that_a_browser_sends_again_lets_nobody_in`.
