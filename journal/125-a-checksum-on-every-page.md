# A checksum on every page

SQLite notices a page whose structure makes no sense, but one flipped bit turned "Pay 100" into "Pay 900",
and nothing on the way to a client looks at an event's hash again.

- **A checksum in each value** needs no `unsafe`, but misses keys, indexes and integers. A flipped index entry
  serves the wrong event whole. Every new table would have to remember it.
- **SQLite's own `cksumvfs`** is C that the bundled build leaves out, so we would carry a copy.
- **A layer of our own under SQLite.** Chosen. It is the default file system with `read`, `write` and one
  capability bit replaced, in one file, which has all the crate's `unsafe`. It calls the same system functions,
  so the lab's disk faults work as before, and a backup is checked and sealed by the same code.

The last four bytes of a page are the CRC-32 of its offset and the rest. SQLite reserves them for us. A page is
summed when a checkpoint writes it and when a read misses the cache, and never for a commit. Copying and summing one
took 0.4 µs in a loop.

The capability bit is the trap: SQLite reads the overflow pages of long values straight from the file, in
pieces, unless the file system says that it cannot. The test flips a bit in a long message too.

The write-ahead log is not sealed, because SQLite has summed a frame before we see it, and a changed frame
would end the log at recovery. Its own sums are checked only at a start, so damage there during a run is missed.

There is no switch for files without checksums: it would be one bit in the header, and could flip too.
