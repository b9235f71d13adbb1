//! Open bugs. Each test asserts the right behaviour, and is expected to fail in one particular way.
//! Once it passes, move it among the ordinary tests and delete the README's line.

mod costs;
mod false_levels;
mod old_parents;
mod outlived_heads;
mod privacy;
mod state;
mod timeline;
mod waits;
