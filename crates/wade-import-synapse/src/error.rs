//! Why a row, or a whole import, does not come over.

use std::{io, path::PathBuf};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// One row or room is left behind, and the import goes on. Every other case ends it.
    #[error("{reason} ({detail})")]
    Unfit { reason: &'static str, detail: String },
    /// The operator must change something first.
    #[error("{0}")]
    Refused(String),
    #[error("cannot read Synapse's database: {0}")]
    Source(String),
    #[error("cannot use {}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("cannot write to Wade's database: {0}")]
    Store(#[from] wade_store::Error),
}

impl Error {
    pub(crate) fn unfit(reason: &'static str, detail: impl ToString) -> Self {
        Self::Unfit { reason, detail: detail.to_string() }
    }

    pub(crate) fn malformed(detail: impl ToString) -> Self {
        Self::unfit("malformed", detail)
    }

    /// For `map_err`.
    pub(crate) fn file(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::File { path: path.into(), error }
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::malformed(error)
    }
}

impl From<wade_rooms::Error> for Error {
    fn from(error: wade_rooms::Error) -> Self {
        match error {
            wade_rooms::Error::Store(error) if !error.is_caused_by_batch() => Self::Store(error),
            other => Self::malformed(other),
        }
    }
}
