# A damaged database stops the server

A bad page used to fail one request with a 500, and the server went on reading and writing around it.
An operator would learn of it from a line among thousands, perhaps after the last good backup had gone.

Checking the whole file at each start would find it early, but takes time in proportion to history, and
a restart has 2 s. So the first damage that SQLite reports closes the store for every later call, and
the process exits with the file's name. The whole check belongs to `wade backup`, which reads
every page anyway, and which must never replace a good copy with a bad one.

The backup is `VACUUM INTO` from a second process: one read transaction, so one commit's view, and no
call into the running server. SQLite's backup API in small steps begins again whenever another process
writes, and a busy server always does.

This could not see a changed byte inside a value, since SQLite has no checksums. We added them later (125).
