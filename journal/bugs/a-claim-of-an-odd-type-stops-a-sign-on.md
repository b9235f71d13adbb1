# A claim of an odd type stops a sign-on

**Found by** a model reading the code.

**How it showed.** A provider gave `locale` as an object, and the login got 502.

**The cause.** The library reads every standard claim by the type that OpenID Connect prescribes, though we use few.

**The fix.** In the user info, only the subject must have its type. Of an ID token that it cannot parse, the library gets a copy with only the claims that it checks.
The signature is checked against the original text, with the key that the library chooses.

**The tests.** `a_claim_of_an_odd_type_in_the_user_info_keeps_nobody_out`, `a_claim_of_an_odd_type_in_the_id_token_keeps_nobody_out`, `an_id_token_with_a_claim_of_an_odd_type_is_checked_like_any_other`.
