# A false depth put a message at the start of history

**How it showed.** A member's messages with depth 0 came next to the room's creation in a newcomer's history, and before their ancestors.

**The cause.** Both serving and taking in a page went deepest first, so such an event came last. All its ancestors then had to be moved before it, and were sorted by depth there.

**The fix.** Both go by the depth that its parents give it, if that is greater.

**The tests.** `messages_with_false_depths_keep_their_places_in_history`.

**The cost.** Serving a page reads the parents of each event that it reaches. Rows that must be moved all the same [were still sorted](a-false-depth-put-a-late-message-before-its-ancestors.md) by the depths that they claim.
