# A command spoilt an import that was killed early

**Found by** a model testing the operator's tools.

**How it showed.** After `wade rotate-key` or a start, the import refused its own database, and the server ran empty.

**The cause.** Before its first commit, an import's database looked like that of a new server.

**The fix.** The file `importing` covers that time. The import also removes the mark that a refused `wade restored` has left.

**The test.** `no_other_command_spoils_an_import_that_ended_before_its_first_commit`.
