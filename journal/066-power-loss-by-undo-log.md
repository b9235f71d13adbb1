# Power loss is an undo log, kept by a preload library

`kill -9` leaves the page cache alone, so a server that never calls fsync passes every crash test.
The lab needs a disk that forgets, for a thousand servers, without root and without a switch in the
server.

A loop device under `dm-flakey` needs root. FUSE needs `/dev/fuse` and a mount helper, and puts two
context switches into every read and write of a server whose latency we measure. Neither was built.

So a library is preloaded. Before a write to the data folder it appends the bytes about to be replaced
to that file's log; fsync deletes the log; after the kill the lab plays the logs backwards. Reads cost
nothing. I chose undoing over holding writes back because the files are then always what the server
believes, and `mmap`, `fstat` and locks need no imitation. The same library fills the disk, skews the
wall clock and sets the source address, from a page of memory that the lab changes while it runs.

It is C, about 300 lines, because it replaces C library functions and `open` is variadic, which stable
Rust cannot define. Bundled SQLite needs a C compiler anyway. A statically linked server would escape
it, so the lab refuses one that has not loaded it.

The tests run real SQLite in WAL mode. Under `synchronous=OFF` power loss takes five commits of
fifteen and a plain kill takes none. Under `FULL`, 24 losses in mid-stream take none that was
acknowledged.

Two things are simpler than life, on purpose:
- A full disk refuses overwrites too. SQLite reuses its WAL, so a disk that refused only growth would
  often go unnoticed for the length of a fault.
- All unsynced writes are lost, never some of them, and names are durable at once. A server that
  forgets to sync a directory is not caught.

An fsync can also be given a fixed time in place of a real flush. Hundreds of servers on one disk
otherwise queue behind each other's flushes, which servers with their own disks do not.
