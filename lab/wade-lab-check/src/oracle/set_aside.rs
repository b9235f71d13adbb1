//! The exception in ruling 3: whoever is out of the room cannot change it by citing old parents.
//!
//! Which events a server sets aside depends on what it knew when they came, so the oracle cannot work
//! the state out alone. It tests a server's claim instead. That must be the resolution of all accepted
//! events but some at the tips, and each of those must be one that the claimed state itself shuts out.

use std::collections::{BTreeSet, HashSet, VecDeque};

use super::{Ix, Oracle, State, authorize, resolve::Role};
use crate::Error;

/// How many choices of events are tried before a claim counts as wrong.
const MOST_CHOICES: usize = 512;

impl Oracle {
    /// Whether `claim` is what is left if some events are set aside.
    ///
    /// `heads` gives the heads of the accepted events that are not among its argument.
    pub(crate) fn is_left_by_setting_aside(
        &self,
        claim: &State,
        heads: impl Fn(&BTreeSet<Ix>) -> Vec<Ix>,
    ) -> Result<bool, Error> {
        let joined = claim.events().filter_map(|ix| self.graph[ix].event.joined());
        let servers: HashSet<&str> =
            joined.filter_map(|user| Some(user.split_once(':')?.1)).collect();
        let is_shut_out = |&ix: &Ix| {
            !servers.contains(self.graph[ix].event.pdu.sender.server_name().as_str())
                && authorize::by_state(&self.graph, ix, claim).is_err()
        };

        // The usual choice is all that can be set aside, and there may be very many.
        let mut all = BTreeSet::new();
        while let tips @ [_, ..] = &*Vec::from_iter(heads(&all).into_iter().filter(is_shut_out)) {
            all.extend(tips);
        }
        let mut untried = VecDeque::from([all, BTreeSet::new()]);
        let mut tried = BTreeSet::new();
        while let Some(aside) = untried.pop_front().filter(|_| tried.len() < MOST_CHOICES) {
            if !tried.insert(aside.clone()) {
                continue;
            }
            let heads = heads(&aside);
            if self.resolve(&heads, Role::Final)?.digest() == claim.digest() {
                return Ok(true);
            }
            let with = |tip| aside.iter().copied().chain([tip]).collect();
            untried.extend(heads.into_iter().filter(is_shut_out).map(with));
        }
        Ok(false)
    }
}
