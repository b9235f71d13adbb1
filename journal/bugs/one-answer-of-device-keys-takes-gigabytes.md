# One answer of device keys took 1.8 GiB

**How it showed.** A server answered a query with 8 MB of keys that were full of tiny objects.

**Cause.** Each key was kept as a tree, and copied. Every server that one query asked could also send 8 MiB at once.

**Fix.** Keys are kept as text, our own users' too, and only one at a time becomes a tree. Answers are read field by field. The servers of
one query or claim share 16 MiB by their numbers of users, so none can take another's part. Those that need more take turns at a further 8
MiB.

**Test.** `keys_that_are_full_of_tiny_objects_take_little_memory`, `the_answers_to_one_query_are_bounded_together_and_small_ones_always_fit`

**Cost.** A server whose answer is over its part is asked twice. A query whose honest answers come to over 24 MiB, which is about 30,000
devices, lists some servers as failures.

Those parts have since been [replaced by leases](key-queries-exhausted-memory.md).
