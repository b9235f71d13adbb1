//! Weighing what several witnesses say of a server's keys.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedServerName, ServerName};

use super::{
    document::Document,
    held::{Key, Provenance},
};

#[derive(Default)]
pub(super) struct Testimony {
    claims: BTreeMap<(OwnedServerName, String), Vec<Claim>>,
}

/// One version of a key, and who stands for it.
struct Claim {
    key: Key,
    witnesses: BTreeSet<OwnedServerName>,
}

impl Testimony {
    pub(super) fn hear(&mut self, witness: &ServerName, document: Document) {
        for key in document.keys {
            let claims = self.claims.entry((document.server.clone(), key.id.clone())).or_default();
            if let Some(claim) = claims.iter_mut().find(|claim| claim.key.key == key.key) {
                claim.key.validity = claim.key.validity.merged(key.validity);
                claim.witnesses.insert(witness.to_owned());
            } else {
                claims.push(Claim { key, witnesses: [witness.to_owned()].into() });
            }
        }
    }

    /// The keys that have more witnesses than any rival. A tie settles nothing, which costs only
    /// the time to ask others.
    pub(super) fn findings(&self) -> impl Iterator<Item = (&ServerName, Provenance, &Key)> {
        self.claims.iter().filter_map(|((server, _), claims)| {
            let most = claims.iter().map(|claim| claim.witnesses.len()).max()?;
            let mut leaders = claims.iter().filter(|claim| claim.witnesses.len() == most);
            let leader = leaders.next().filter(|_| leaders.next().is_none())?;
            let witnesses = most.try_into().unwrap_or(u8::MAX);
            Some((&**server, Provenance::SecondHand { witnesses }, &leader.key))
        })
    }
}
