//! The tokens with which clients say where they are.

use std::{fmt, str::FromStr};

use ruma::api::Direction;
use serde::{Serialize, Serializer};
use wade_http::MatrixError;
use wade_rooms::{Display, LogIndex, Mark, Result, View};
use wade_store::StreamPosition;

/// Either kind may stand wherever a request about one room takes a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Token {
    /// Just after a commit, in every room.
    Stream(StreamPosition),
    /// Just before a place in one room's log.
    Place(LogIndex),
}

impl Token {
    pub(crate) fn parse(text: Option<&str>) -> Result<Option<Self>, MatrixError> {
        text.filter(|text| !text.is_empty()).map(str::parse).transpose()
    }

    /// Where the room stood at the token. `None` if it was not here yet.
    pub(crate) fn mark(self, view: &View) -> Result<Option<Mark>> {
        match self {
            Self::Stream(position) => view.mark(position),
            Self::Place(log_end) => {
                let next = view.log(log_end..LogIndex::MAX, Direction::Forward, Display::Hidden, 1);
                let state = next?.pop().map_or(view.status().state, |entry| entry.state);
                Ok(Some(Mark { log_end, state, withdrawals: 0 }))
            }
        }
    }

    pub(crate) fn place(self, view: &View) -> Result<LogIndex> {
        Ok(self.mark(view)?.map_or(LogIndex::MIN, |mark| mark.log_end))
    }
}

impl FromStr for Token {
    type Err = MatrixError;

    fn from_str(text: &str) -> Result<Self, MatrixError> {
        match text.split_at_checked(1).map(|(kind, number)| (kind, number.parse())) {
            Some(("s", Ok(number))) => Ok(Self::Stream(StreamPosition(number))),
            Some(("t", Ok(number))) => Ok(Self::Place(LogIndex(number).min(LogIndex::MAX))),
            _ => Err(MatrixError::invalid_param("That is not a token of this server")),
        }
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stream(StreamPosition(number)) => write!(f, "s{number}"),
            Self::Place(LogIndex(number)) => write!(f, "t{number}"),
        }
    }
}

impl Serialize for Token {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
