# Requests that Synapse takes were refused

**How it showed.** Element for Android could not confirm a password. Typing without `timeout`, publishing without `visibility` and an empty
`auth` got 400. The registration token had no fallback page.

**Cause.** ruma's types demand more than the specification does.

**Fix.** Those routes amend the body before it is parsed. The page keeps a valid token with the registration that is under way.

**Test.** `a_password_is_confirmed_with_the_deprecated_user_field_after_an_empty_attempt`,
`a_registration_token_can_be_given_on_the_fallback_page`, `typing_needs_no_timeout`,
`a_request_that_names_no_visibility_publishes_the_room`.

**Cost.** None.
