//! A resident that cannot let a user in yet names its witnesses, which can (journal/referring-joins.md).
//!
//! The joiner says with a further [`PREFERENCE`] in `make_join` that it would follow. The referral is then a
//! [`FIELD`] of the 404 that a plain joiner would get too.

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};

pub const PREFERENCE: &str = "org.riverbendcommons.referral";
pub const FIELD: &str = "org.riverbendcommons.referral";

/// In all the lists together. A room has no more witnesses.
pub const MAX_NAMED: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Referral {
    /// The resident's own resident, and the rest of its join's `via`. Together they count as one witness.
    pub chosen: Vec<OwnedServerName>,
    pub moderators: Vec<OwnedServerName>,
    /// They would be witnesses if they were in the room. A lie may have left them out, so they can
    /// refuse the user, but nobody joins through them.
    pub outside: Vec<OwnedServerName>,
    /// Those of them all that have never answered the resident, though it has asked.
    pub silent: Vec<OwnedServerName>,
    /// The resident has not waited for its own state, as it would for a request without the preference.
    pub is_early: bool,
}

impl Referral {
    /// The witnesses that may be joined through, the best first.
    pub fn residents(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.chosen.iter().chain(&self.moderators)
    }

    pub fn all(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.residents().chain(&self.outside)
    }

    /// For how many witnesses the servers count that `agree`.
    pub fn count(&self, agree: impl Fn(&OwnedServerName) -> bool) -> usize {
        usize::from(self.chosen.iter().any(&agree))
            + self.moderators.iter().filter(|it| agree(it)).count()
    }
}
