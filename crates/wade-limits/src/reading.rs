//! What one request may read of a room's history, however much of it others have written.

use crate::MIB;

/// The most events in a page of relations, threads or search results.
pub const PAGE_EVENTS: usize = 100;

/// Rows of the index of relations that are read to answer one question. Deeper relations are
/// followed from only this many children.
pub const RELATION_ROWS: usize = 5000;

/// Events that are read and found unfit, because they are redacted or hidden or do not qualify,
/// before a question about relations is answered with what there is.
pub const UNFIT_EVENTS: usize = 200;

/// The references that are bundled with an event.
pub const BUNDLED_REFERENCES: usize = 50;

/// Blocks of a log that are read to find the event nearest to a date. One is enough, unless senders
/// have lied about the time.
pub const DATE_BLOCKS: usize = 32;

/// Pages of history that one request has fetched from other servers, to reach an event or a date.
pub const BACKFILLS: usize = 20;

/// The filter of one block's words. A block with more words than it suits is read more often.
pub const WORD_FILTER_BYTES: usize = 4096;

/// The words of a search term that count.
pub const SEARCH_WORDS: usize = 16;

/// Filters that one search request tests, which cover a million events. The next page goes on.
pub const SEARCH_FILTERS: usize = 8192;

/// Bytes that one search request reads, in about a second.
pub const SEARCH_BYTES: usize = 64 * MIB;

/// What a glance at an event counts for beside its content, and what it counts for to read all of it.
pub const SKIMMED_EVENT_BYTES: usize = 64;
pub const UNPACKED_EVENT_BYTES: usize = 1024;

/// Matches at which a search stops counting.
pub const SEARCH_MATCHES: usize = 1000;

/// It stops at fewer matches once it has read so many blocks for them.
pub const SEARCH_BLOCKS: usize = 64;
pub const SCATTERED_MATCHES: usize = 100;

/// Memory for the filters of the blocks that are not whole yet, in the rooms that have been searched.
pub const SEARCH_TAILS_BYTES: u64 = 8 * MIB as u64;

/// Blocks that a filtered page of history passes by their filters, which cover a million events.
pub const SIFTED_FILTERS: usize = 8192;

/// Bytes that it reads of the other blocks, which some 20,000 messages have. The next page goes on.
pub const SIFTED_BYTES: usize = 4 * MIB;

/// Searches that run at once. They have threads of their own, so they delay only each other.
pub const SEARCHES_AT_ONCE: usize = 2;

/// The public receipts of one room that a sync, or a round of a bridge's transactions, carries, since
/// members choose how many there are. Further ones have the rest.
pub const RECEIPTS_PER_ROOM: u32 = 10_000;
