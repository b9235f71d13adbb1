//! What the program calls itself on the command line, in the log and on the status page.

pub(crate) const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("BUILT_FROM"), ")");
