# One answer about a space stopped the server

**Found by** a tester.

**How it showed.** A hostile server listed 20,000 children and 450,000 inaccessible rooms. Each look at that space held a thread of the runtime for 45 s. Another answer, with one child full of tiny objects, took 675 MiB.

**The cause.** Both lists were scanned for each child. A child's content was parsed into a tree, up to three times, and had no bound but the answer's. All of that ran on the runtime's threads.

**The fix.** The lists become one map, from which each claim is taken once. A child's three fields are read by a struct, a child that no event could hold is dropped, and the answer is read on a thread that may block.
Looking for more of the kind gave two: a page kept fifty spaces of 4 MiB each, and now ends at 4 MiB; and each of a million `allowed_room_ids` cost a read of the store, so only as many count as a join rule can hold.

**The test.** `long_lists_in_an_answer_about_a_space_hold_up_nobody` (another user's send took 20 s), `a_child_that_is_full_of_tiny_objects_takes_little_memory` (330 MiB) and `a_page_of_huge_spaces_ends_early_and_the_next_goes_on`.

**Cost.** A page's rooms are serialized twice, to measure them.
