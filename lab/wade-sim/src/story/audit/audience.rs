//! Who may read a message, by the client-server API's "Room History Visibility".

use anyhow::Result;
use wade_lab_check::{NamedState, Verdict};

use super::record::Record;
use crate::{
    network::Host,
    pdu::{Pdu, home_of},
};

#[derive(Clone, Copy)]
pub(super) enum Audience<'a> {
    /// Any of its users.
    Server(Host),
    User(&'a str),
}

impl Audience<'_> {
    pub(super) fn has(self, user: &str) -> bool {
        match self {
            Self::Server(host) => home_of(user) == Some(host),
            Self::User(id) => user == id,
        }
    }

    /// Whether `pdu` gives one of them one of `memberships`.
    pub(super) fn is_made(self, memberships: &[&str], pdu: &Pdu) -> bool {
        pdu.membership().is_some_and(|(user, how)| self.has(user) && memberships.contains(&how))
    }

    pub(super) fn is(self, memberships: &[&str], record: &Record, state: &NamedState) -> bool {
        state.values().filter_map(|&id| record.get(id)).any(|it| self.is_made(memberships, &it.pdu))
    }

    /// Shared history is open to whoever has joined. That it closes again is
    /// [checked apart](super::after_removal).
    pub(super) fn may_read(self, record: &Record, message: &Pdu) -> Result<bool> {
        let state = record.state_before(message)?;
        if self.has(&message.sender) || self.is(&["join"], record, &state) {
            return Ok(true);
        }
        Ok(match record.visibility(&state) {
            "joined" => false,
            "invited" => self.is(&["invite"], record, &state),
            "world_readable" => true,
            _ => record
                .entries()
                .any(|it| it.verdict == Verdict::Accepted && self.is_made(&["join"], &it.pdu)),
        })
    }
}
