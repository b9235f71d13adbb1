# A join or a leave in the middle of a request brought the whole list

**Who found it.** A review that repeated tests on busy cores. The test below then showed the second half.

**How it showed.** `leaving_in_the_middle_of_a_resync_starts_no_download_of_the_whole_state` failed once in about a hundred runs. A Wade server was given the plain list of a large state, and downloaded all of it.

**The cause.** `/state_ids` read in one view whether the asker was a member. In a later one it read whether the asker had left by itself, or whether it may have a manifest.
After a rejoin or a leave between the two, it got neither a refusal nor a manifest.

**The fix.** `Snapshots::offer` decides all of it in one view. The first try mended only the rejoin, and the test still failed.

**Test.** `a_server_that_comes_and_goes_while_it_asks_for_a_manifest_is_not_given_the_whole_list`. Nothing outside the server can hold a request between two reads, so it asks without a pause during twenty joins and leaves. It failed in each of four runs before.

**The cost.** A former member that asks for a manifest now waits its turn with the members.
