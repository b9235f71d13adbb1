# A dripping source kept a room partial

**How it showed.** A resident listed 4,096 chunks and gave one every two seconds. An honest witness was never asked.

**The cause.** Each chunk renewed the timeout, and there was no total.

**The fix.** After 45 s a source is judged by its pace, and gives way if the whole would take over four minutes. That allowance grows with
each timeout.

**The test.** `a_source_that_drips_its_chunks_gives_way_to_another`.

**The cost.** An honest download that is as slow is interrupted. It goes on from the chunks that it has, and plain servers may be asked
meanwhile.

It has since come to be [raced](../racing-slow-downloads.md) instead.

**Plain answers too.** Those only had to bring 256 KiB in 30 s, which for a gibibyte is over a day. The body now has twice the time that the
server had to begin it, and a minute at least. That also grows with each timeout, but an interrupted download begins again.
Test: `a_spooled_answer_that_drips_times_out_though_it_never_stalls`.
