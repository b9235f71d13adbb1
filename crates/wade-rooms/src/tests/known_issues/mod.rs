//! Open bugs. Each test asserts the right behaviour, and is expected to fail in one particular way.
//! Once it passes, move it among the ordinary tests and delete its line in the docs.

mod costs;
mod leaks;
mod losses;
mod unseen_removals;
mod waits;
