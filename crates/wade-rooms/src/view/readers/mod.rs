//! Who may read an event (ruling 16, who reads follows from a state; journal/who-reads.md).
//!
//! Both questions start from one [`Basis`], which is taken from the stored kind of the state before the
//! event. [`View::user_may_see`] answers for one of our users, and [`View::share`] for another server,
//! by whatever route it asks. No clock, depth or timer enters either answer, but that every member reads
//! a sticky event until it expires, and where [nobody can tell](untold) the state.

mod absences;
mod attested;
mod basis;
mod foreseen;
mod gate;
mod handed_on;
mod removed_servers;
mod servers;
mod stays;
mod untold;
mod users;

pub use self::absences::{Absence, HistorySince};
pub(super) use self::{
    basis::Basis,
    servers::{Share, is_about},
};
use crate::{Result, View, open_room::is_open};

impl View {
    /// Whether anybody may join, and we hold no history visibility stricter than `shared`.
    pub fn is_open(&self) -> Result<bool> {
        let status = &self.status;
        let held = (&status.restrictions, &status.attested);
        is_open(self, status.state.known(), status.confirmed_state, held)
    }
}
