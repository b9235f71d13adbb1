# A large key query left a small server no room

**How it showed.** In a query about a thousand users, a server with one user who has forty devices was among the `failures` whenever another server hung.

**Cause.** Servers shared a query's bytes by their numbers of users, so that one had 16 KiB. Larger answers are asked for again one at a time, and the server that hung had the turn.

**Fix.** Each server also has at least an equal share of 8 MiB. An answer that is larger than both shares still waits for its turn.

**Test.** `a_small_server_has_room_for_many_devices_in_a_query_about_many_users`.

**Cost.** One query may hold 32 MiB of answers, and not 24.
