# Restricted users kept OpenID and email

- **Found by** models going through the routes that need no access token.
- **How it showed.** A suspended user had mail sent from the account page, and an OpenID token outlasted a lock or a deactivation by up to an hour. A suspended admin still read others' addresses by `/admin/whois`.
- **Cause.** None of these routes looked at the account's standing.
- **Fix.** They all do.
- **Test.** `the_account_page_sends_no_mail_for_a_suspended_user`, `an_openid_token_proves_nothing_while_its_user_is_restricted`, `every_route_that_changes_something_refuses_a_suspended_user_unless_it_is_listed`.
