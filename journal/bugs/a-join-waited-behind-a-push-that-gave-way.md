# A join waited behind a push that gave way

**Found by** a review's storm, played again with each hop logged.

**How it showed.** The one newcomer that was still late was the first of a clump that came 4 s after another. Its join waited 2 to 5 s at the residents, and 0.05 s at the third witness.

**The cause.** A peer takes one transaction at a time. The residents were starved, and their pushes of usual messages gave way to all else, at each of their steps. They held the links meanwhile. That is read from the code: the logs show only the wait, and those messages.

**The fix.** For 10 s after a newcomer's events, no push to a warm peer gives way.

**The test.** `a_transaction_gives_way_only_while_no_newcomers_events_are_likely_to_wait_for_its_link`.

**The cost.** In that time those pushes compete with a starved server's other tasks, as a newcomer's own do. A lone join can still wait so at a delegate that is starved for another reason.
