# A claim of an odd type stops a sign-on

**Found by** a model reading the code.

**How it showed.** A provider gave `locale` as an object, and the login got 502.

**The cause.** The library reads every standard claim by the type that OpenID Connect prescribes, though we use few.

**The fix.** In the user info, only the subject must have its type. In an ID token it is still open: the library checks the signature only of a token that it has parsed, and we do not want that check in our own code.

**The test.** `a_claim_of_an_odd_type_in_the_user_info_keeps_nobody_out`. `a_claim_of_an_odd_type_in_the_id_token_keeps_nobody_out` is expected to fail.
