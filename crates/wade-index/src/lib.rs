//! Finding events in a room's log by something other than their place: by what they relate to, by
//! their date, by their words, by their kind, or by whom they mention.
//!
//! The [`Indexer`] follows each log in the background, outside the room's writer. What it writes
//! only says where to look. Every answer is then read from the log itself, through a [`Reader`], so
//! a redaction, a withdrawal or a new entry in an ignore list takes effect at once, and undoing one
//! does too.
//!
//! Everything but the indexer blocks. This crate never knows what a client's request looks like.

mod block;
mod bloom;
pub mod dates;
mod indexer;
pub mod mentions;
mod reader;
pub mod relations;
pub mod search;
pub mod sieve;
pub mod words;

pub use self::{indexer::Indexer, reader::Reader};
