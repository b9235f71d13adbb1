# An import dropped the undelivered end of an invite

**Found by** a model testing the operator's tools.

**How it showed.** Synapse still owed a server the withdrawal of an invite. After the import it was never sent.

**The cause.** The backlog went only to servers with a joined member.

**The fix.** It uses the same test as a live event.

**The test.** `an_import_delivers_the_end_of_an_invite`.
