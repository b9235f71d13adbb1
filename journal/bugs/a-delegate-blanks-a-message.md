# A delegate blanks a message on Synapse (open)

**Found by** a model reviewing delivery.

**How it showed.** A delegate pushed a redacted copy of a message, and plain servers kept it for good.

**The cause.** A signature covers only the redacted form, and Synapse ignores a second copy (P10).

**The fix.** None yet. A spot check dismisses such a delegate, but cannot replace the copy. Only pushing every message ourselves would end it, and delegates exist because a cold server cannot do that for a huge room within 3 s.
To drop the [reserves](../the-storm.md#who-carries-the-overflow) would confine it to witnesses, and slow a storm. Neither was built.

**The test.** `a_delegate_blanks_a_message_for_good` is expected to fail.
