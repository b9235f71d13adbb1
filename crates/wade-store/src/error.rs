//! The ways in which storage fails.

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// It is `Clone` because one failed commit is news for every batch that shared it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A batch broke a uniqueness rule, and none of it was applied.
    #[error("that record already exists")]
    Conflict,
    /// A batch holds a value that the database cannot keep, and none of it was applied.
    #[error("the database cannot keep such a value: {0}")]
    Refused(String),
    /// The database cannot be reached at the moment. A batch that ends so was not applied.
    #[error("the database is unavailable: {0}")]
    Unavailable(String),
    /// Another process has the right to write, so nothing in this one's memory can be trusted.
    #[error("another process has the right to write to the database")]
    NotActive,
    #[error("the disk is full")]
    Full,
    #[error("the database is damaged: {0}")]
    Damaged(String),
    #[error("the database has schema version {found}, and this build knows only up to {known}")]
    TooNew { found: u64, known: u64 },
    /// It is left as it was.
    #[error("the database was made by an early build, and only that build can use it: {0}")]
    TooOld(String),
    #[error("the database failed: {0}")]
    Failed(String),
}

impl Error {
    /// Whether one batch's own content caused it. Other batches in the same commit then go ahead.
    pub fn is_caused_by_batch(&self) -> bool {
        matches!(self, Self::Conflict | Self::Refused(_))
    }

    pub fn damaged(what: impl ToString) -> Self {
        Self::Damaged(what.to_string())
    }
}
