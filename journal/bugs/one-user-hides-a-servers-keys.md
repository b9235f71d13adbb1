# One user, or too many, hid the keys of all of a server's users

**How it showed.** A claim for 1,001 users of one Wade server gave no key. Nor did a query that named one user with 9,000 devices.

**Cause.** All of a server's users were asked about in one request, and its answer was parsed as a whole.

**Fix.** They are asked about in parts that a Wade server takes. A part whose request or answer is too large is halved, down to the single
user. A malformed name or key is passed over alone.

**Test.** `a_claim_may_name_more_users_of_one_server_than_it_takes_at_once`,
`a_user_with_too_many_devices_or_a_malformed_name_hides_nobody_elses_keys`

**Cost.** A claim that is asked again uses up a second one-time key.
