# An empty chunk emptied a room

**Found by** `a_hostile_manifest_costs_only_time`, once in about 80 runs on a loaded machine.

**How it showed.** A newcomer's room turned full with no member but its own. It refused the resident's requests for good, with "Your server is not in the room".

**The cause.** The test gives a chunk a digest of zeros. That is the digest of an empty subtree, so a newcomer that had gathered nothing found that it had the chunk already, and checked no seal. The room's members are all in that one chunk. Usually the newcomer has them from the manifest before, asks for the false chunk, and is refused. Holding back the first chunk until its request timed out brought the failure about.

**The fix.** A manifest with an empty chunk, or with no chunk, is of no use, and the state is fetched in the standard way. No honest server sends either. A room that has already taken such a state is corrected like any other omission, by a second witness. What a sole witness leaves out of a well-formed answer still stays out.

**The test.** `a_manifest_with_an_empty_chunk_does_not_empty_the_room` and `a_manifest_without_chunks_does_not_empty_the_room`.
