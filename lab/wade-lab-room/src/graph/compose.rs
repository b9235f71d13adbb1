//! Turning a draft into an event, the way its sender's server would.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use rand::Rng;
use ruma::{RoomId, events::StateEventType};

use super::{Event, Graph, Index, Membership, Parents, StateKey, member_key};
use crate::{
    graph::draft::Draft,
    pdu::{Pdu, Unsigned},
    server::Rank,
};

/// A draft with the parents and auth events that its server would give it.
pub(crate) struct Proposal {
    pub(crate) pdu: Pdu,
    pub(crate) parents: Parents,
    auth_events: Vec<Index>,
    key: Option<StateKey>,
    membership: Option<Membership>,
    server: Rank,
}

impl Graph {
    /// Fits `draft` to what `server` has seen by `now`, a time since 1970.
    pub(crate) fn propose(
        &self,
        draft: Draft,
        server: Rank,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Proposal {
        let (key, membership) = (draft.key(), draft.membership());
        let replaced = key.as_ref().and_then(|key| self.newest(key));
        let auth_keys = self.auth_keys(&draft);

        // Speaking, joining and leaving take no power, so those may miss a change of levels.
        let needs_power = draft.state_key.as_ref().is_some_and(|key| *key != draft.sender);
        let required = auth_keys
            .iter()
            .filter(|(kind, _)| needs_power || *kind != StateEventType::RoomPowerLevels)
            .filter_map(|key| self.newest(key))
            .chain(replaced)
            .map(|index| self[index].node.position)
            .chain(self.last_sent.get(&server).copied());
        let parents = self.frontier.parents(server, now, required, rng);

        let auth_events: Vec<_> =
            auth_keys.iter().filter_map(|key| self.lookup(key, &parents.ancestry)).collect();
        // Resolution goes by timestamps, and between equal ones by chance.
        let earliest = replaced.map_or(0, |index| self[index].origin_server_ts + 1);
        let pdu = Pdu {
            auth_events: auth_events.iter().map(|&index| self[index].node.id).collect(),
            content: draft.content,
            depth: parents.depth + 1,
            hashes: None,
            origin_server_ts: earliest.max(now.as_millis() as u64),
            prev_events: parents.ids.clone(),
            room_id: self.room_id.clone(),
            sender: draft.sender,
            signatures: BTreeMap::new(),
            state_key: draft.state_key,
            event_type: draft.event_type,
        };
        Proposal { pdu, parents, auth_events, key, membership, server }
    }

    /// Has a proposal also cite those of `old` that it descends from, as far as there is room.
    pub(crate) fn add_old_parents(&self, proposal: &mut Proposal, old: &[Index]) {
        /// The most that the specification allows.
        const MAX_PARENTS: usize = 20;

        let Parents { ids, ancestry, .. } = &mut proposal.parents;
        for node in old.iter().map(|&index| &self[index].node) {
            if ids.len() < MAX_PARENTS
                && ancestry.contains(node.position)
                && !ids.contains(&node.id)
            {
                ids.push(node.id);
            }
        }
        proposal.pdu.prev_events.clone_from(ids);
    }

    /// Has a proposal cite `pretence` in place of those pieces of the true state. That must make it
    /// unauthorized, for it will change no state here, whatever it says.
    pub(crate) fn falsify(&self, proposal: &mut Proposal, pretence: &HashMap<StateKey, Index>) {
        for (index, id) in proposal.auth_events.iter_mut().zip(&mut proposal.pdu.auth_events) {
            if let Some(&pretended) = self[*index].key.as_ref().and_then(|key| pretence.get(key)) {
                (*index, *id) = (pretended, self[pretended].node.id);
            }
        }
        (proposal.key, proposal.membership) = (None, None);
    }

    /// Makes the proposal part of the graph. It is for the caller to [`keep`](Self::keep) it.
    pub(crate) fn commit(&mut self, proposal: Proposal, now: Duration) -> (Event, Unsigned) {
        let Proposal { pdu, parents, auth_events, key, membership, server } = proposal;
        let (depth, origin_server_ts) = (pdu.depth, pdu.origin_server_ts);
        let unsigned = pdu.hash(&self.rules.redaction);
        self.room_id.get_or_insert_with(|| {
            RoomId::new_v2(&unsigned.id.as_str()[1..]).expect("a hash makes a valid room ID")
        });

        let node = self.place(unsigned.id, depth, parents.ancestry, server, now);
        self.last_sent.insert(server, node.position);
        let prev_events = parents.ids;
        (Event { node, origin_server_ts, prev_events, auth_events, key, membership }, unsigned)
    }

    /// The specification's auth events selection, for joins that need no resident to authorize them.
    fn auth_keys(&self, draft: &Draft) -> Vec<StateKey> {
        let mut keys =
            vec![(StateEventType::RoomPowerLevels, String::new()), member_key(&draft.sender)];
        if !self.rules.authorization.room_create_event_id_as_room_id {
            keys.push((StateEventType::RoomCreate, String::new()));
        }
        if let Some(membership) = draft.membership() {
            keys.extend(draft.key().filter(|target| target.1 != draft.sender));
            if matches!(membership, Membership::Joined | Membership::Invited) {
                keys.push((StateEventType::RoomJoinRules, String::new()));
            }
        }
        keys
    }
}
