# What one hostile member could do

The random tests give the engine odd graphs, but not an opponent. A reading of it that asked, of each
field a sender chooses, "what if this is chosen to hurt?" found these. The stories are in
`wade-rooms/src/tests/hostile.rs`.

- **Depth is contagious.** An event shallower than its sender's last was kept out of the sync timeline,
  on the belief that only a liar would suffer. But honest servers, we among them, count on from their
  parents. One event at depth 1,000,000 and one at depth 1 silenced everyone who had spoken between them.
  Now the sender's own clock must agree that the event is the earlier.
- **No rule checks a redaction's power.** We read it from the levels that the redaction cites, so a
  demoted moderator could redact for ever. The first fix added the state before the event, and fell to
  a redaction that also chose old parents. Synapse asks in each of its three checks, and so do we.
- **Pending events were counted, not weighed,** so one server's 20,000 could be 64 KiB each, on disk and
  loaded again at every start. And an endless chain of parents used up the room's whole allowance, after
  which no honest gap could be closed. A lower limit for each server would have refused a long honest
  gap, so there is a reserve instead, which only servers within their share may use.
- **A conflict was a table of slots by states.** 4,000 joins on one parent took the test process to
  1,179,444 kB, and the last merge 1.05 s. With a bit for each state it is 60,980 kB and 56 ms. That is
  still quadratic: under ruling 3 nothing bounds the heads.
- **`send_join` chose what the writer resolved,** before any check of the event. Refusing costly parents
  would now and then fail an honest join, so they are merged on another thread, one at a time.
