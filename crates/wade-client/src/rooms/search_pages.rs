//! Dividing the matches of a search into pages.
//!
//! One request searches a stretch of time. By rank, all the matches of a stretch are given, the best
//! first, before the search goes on to the next older one.

use std::{cmp::Reverse, fmt};

use wade_http::{MatrixError, Result};
use wade_index::search::{Goal, Match, Matches, Position};

/// Where a search goes on.
#[derive(Clone, Copy)]
pub(super) struct SearchToken {
    /// That of the first page.
    pub count: usize,
    pub before: Position,
    begun: Option<Begun>,
}

/// A stretch of which the best matches have been given.
#[derive(Clone, Copy)]
struct Begun {
    last_given: Merit,
    /// `None` if it goes back to the beginning.
    start: Option<Position>,
}

/// A rank is not negative, so its bits sort as it does.
type Merit = (u64, Position);

fn merit(found: &Match) -> Merit {
    (found.rank.to_bits(), found.position)
}

impl SearchToken {
    pub(super) fn new(count: usize, before: Position) -> Self {
        Self { count, before, begun: None }
    }

    pub(super) fn parse(text: &str) -> Result<Self> {
        Self::read(text)
            .ok_or_else(|| MatrixError::invalid_param("That is not a token from a search"))
    }

    fn read(text: &str) -> Option<Self> {
        let (count, rest) = text.split_once('_')?;
        let mut parts = rest.splitn(4, '.');
        let mut token = Self::new(count.parse().ok()?, parts.next()?.parse().ok()?);
        if let Some(rank) = parts.next() {
            let last_given = (rank.parse().ok()?, parts.next()?.parse().ok()?);
            let start = parts.next().map(str::parse).transpose().ok()?;
            token.begun = Some(Begun { last_given, start });
        }
        Some(token)
    }

    /// If a stretch has been begun, all of it must be searched again.
    pub(super) fn rest_of_stretch(self) -> Option<Goal> {
        self.begun.map(|begun| Goal::BackTo(begun.start))
    }

    /// The latest of the matches before this token, and the token after them.
    pub(super) fn page_by_time(self, matches: Matches, limit: usize) -> (Vec<Match>, Option<Self>) {
        let Matches { mut found, rest, .. } = matches;
        let next = found.get(limit - 1).map(|last| last.position).or(rest);
        found.truncate(limit);
        (found, next.map(|before| Self::new(self.count, before)))
    }

    /// The best that have not been given yet.
    pub(super) fn page_by_rank(self, matches: Matches, limit: usize) -> (Vec<Match>, Option<Self>) {
        let Matches { mut found, rest: mut start, .. } = matches;
        if let Some(begun) = self.begun {
            start = start.max(begun.start);
            found.retain(|it| Some(it.position) >= start && merit(it) < begun.last_given);
        }
        let latest = found.first().map(|it| it.position);
        found.sort_unstable_by_key(|it| Reverse(merit(it)));
        let next = match latest.filter(|_| found.len() > limit) {
            Some(latest) => {
                let begun = Some(Begun { last_given: merit(&found[limit - 1]), start });
                Some(Self { before: latest.next(), begun, ..self })
            }
            None => start.map(|before| Self::new(self.count, before)),
        };
        found.truncate(limit);
        (found, next)
    }
}

impl fmt::Display for SearchToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}_{}", self.count, self.before)?;
        let Some(Begun { last_given: (rank, position), start }) = self.begun else { return Ok(()) };
        write!(f, ".{rank}.{position}")?;
        start.map_or(Ok(()), |start| write!(f, ".{start}"))
    }
}
