# A hole that came as history was never shown

**How it showed.** A message was out of reach, so its child was taken with a peer's state. The check of that state then fetched the
message, and it was never shown.

**The cause.** Storing it as an outlier ended the search for it. Its child was not pending, so nothing added it to the graph.

**The fix.** Whenever the parent of a bridge is stored, it is put on its way into the graph.

**The test.** `a_hole_that_comes_as_an_outlier_is_added_to_the_graph_and_shown`.

**The cost.** None.
