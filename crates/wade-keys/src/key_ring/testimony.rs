//! Weighing what several witnesses say of a server's keys.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedServerName, ServerName};

use super::{
    document::Document,
    held::{Key, Provenance},
};

#[derive(Default)]
pub(super) struct Testimony {
    servers: BTreeMap<OwnedServerName, Accounts>,
}

/// All that has been said of one server.
#[derive(Default)]
struct Accounts {
    /// The witnesses that know any key of it.
    acquainted: BTreeSet<OwnedServerName>,
    by_key_id: BTreeMap<String, Vec<Claim>>,
}

/// One version of a key, and who stands for it.
struct Claim {
    key: Key,
    witnesses: BTreeSet<OwnedServerName>,
}

impl Testimony {
    pub(super) fn hear(&mut self, witness: &ServerName, document: Document) {
        let accounts = self.servers.entry(document.server).or_default();
        accounts.acquainted.insert(witness.to_owned());
        for key in document.keys {
            let claims = accounts.by_key_id.entry(key.id.clone()).or_default();
            if let Some(claim) = claims.iter_mut().find(|claim| claim.key.key == key.key) {
                claim.key.validity = claim.key.validity.merged(key.validity);
                claim.witnesses.insert(witness.to_owned());
            } else {
                claims.push(Claim { key, witnesses: [witness.to_owned()].into() });
            }
        }
    }

    /// The keys of `server` that have more witnesses than any rival. One witness is enough only if
    /// it `suffices` and nobody else knows the server, since whoever does would know that key too.
    pub(super) fn findings(
        &self,
        server: &ServerName,
        suffices: impl Fn(&ServerName) -> bool,
    ) -> Vec<(Provenance, Key)> {
        let Some(Accounts { acquainted, by_key_id }) = self.servers.get(server) else {
            return Vec::new();
        };
        let one_will_do = acquainted.len() == 1 && acquainted.iter().all(|lone| suffices(lone));
        let finding = |claims: &Vec<Claim>| {
            let most = claims.iter().map(|claim| claim.witnesses.len()).max()?;
            let mut leaders = claims.iter().filter(|claim| claim.witnesses.len() == most);
            let leader = leaders.next().filter(|_| leaders.next().is_none())?;
            let witnesses = most.try_into().unwrap_or(u8::MAX);
            (most > 1 || one_will_do)
                .then(|| (Provenance::SecondHand { witnesses }, leader.key.clone()))
        };
        by_key_id.values().filter_map(finding).collect()
    }
}
