# Unfinished registrations filled the memory

**How it showed.** 4,200 first steps of a registration, each with a `guest_access_token` of 63 kB, took 265 MiB where 4 MiB were allowed. No account was needed.

**Cause.** A session kept the whole request, and weighed only three of its fields.

**Fix.** It keeps only the fields that the second step uses.

**Test.** `registrations_that_are_never_finished_take_little_memory`.
