# A report showed only the text before an edit

**Found by** a tester.

**How it showed.** A harmless message was edited into an insult and reported. The operator saw the harmless text.

**The cause.** Clients report the original event, and the report knew nothing of edits.

**The fix.** A report records the edit that its reporter is shown at that moment, and lists it beside the original. To look up the latest edit when the list is read would let the author edit the insult away again.

**The test.** `a_report_shows_the_edit_that_was_reported_whatever_its_author_does_next`.

**The cost.** One more column. Reports from before have no edit, and Synapse's admin tools show only the original.
