//! The ways in which storage fails.

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// It is `Clone` because one failed commit is news for every batch that shared it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A batch broke a uniqueness rule, and none of it was applied.
    #[error("that record already exists")]
    Conflict,
    #[error("the disk is full")]
    Full,
    #[error("the database is damaged: {0}")]
    Damaged(String),
    #[error("the database has schema version {found}, and this build knows only up to {known}")]
    TooNew { found: u64, known: u64 },
    #[error("the database failed: {0}")]
    Failed(String),
}

impl Error {
    pub fn damaged(what: impl ToString) -> Self {
        Self::Damaged(what.to_string())
    }
}
