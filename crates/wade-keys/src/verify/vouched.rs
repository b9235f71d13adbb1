//! The events of a dead server whose key no notary or witness has.
//!
//! The member that brings such an event may have made it up, and must gain nothing by that but a
//! dead server's name. So the event must need no power, and nothing that we hold may speak against
//! it. It is checked again if a better source ever speaks.
//!
//! That goes for a witness too. Unlike a key, which it passes on only from the owner, an event is
//! something that an honest witness may itself have taken on a liar's word.

use std::collections::BTreeSet;

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Graph, Membership, Pdu, Prefix, Signatures, Slot, Unverified, VerifyKey};
use wade_rooms::{Result, View};
use wade_tasks::spawn;

use super::{Outcome, Refused, Verifier};
use crate::{
    KeyRing, WayIn,
    key_ring::{Asker, Bringer},
};

/// How many of a server's member events in our state are checked against a key.
const MEMBERS_COMPARED: usize = 16;

/// Why a server is taken to have signed an event.
enum Ground {
    /// This key, on which the members agree, verifies its signature.
    MembersKey(Box<VerifyKey>),
    /// Nobody has any key of that server, but a witness has given us the event.
    WitnessHasIt,
}

impl Verifier {
    /// The last resort for the events whose keys could not be found. If members have yet to be asked,
    /// that begins now, and helps the next time that the event is tried.
    pub(super) async fn take_if_vouched_for(
        &self,
        way: &WayIn,
        outcomes: Vec<Outcome>,
    ) -> Vec<Outcome> {
        let (mut keyless, mut taken) = (BTreeSet::new(), Vec::with_capacity(outcomes.len()));
        for outcome in outcomes {
            taken.push(match outcome {
                Err(Refused::KeyUnavailable { event, needs }) if way.admits_vouched(&event) => {
                    let signers = self.unproven_signers(way, &event);
                    if self.is_vouched_for(way, &event, &signers).await {
                        #[expect(clippy::disallowed_methods, reason = "this is the last resort")]
                        Ok(event.take_as_vouched_for())
                    } else {
                        keyless.extend(signers);
                        Err(Refused::KeyUnavailable { event, needs })
                    }
                }
                decided => decided,
            });
        }
        keyless.retain(|server| self.keys.is_for_members_to_know(&way.room_id, server));
        for server in keyless {
            spawn(ask_members(self.keys.clone(), way.clone(), server));
        }
        taken
    }

    /// The servers that must have signed `event`, and whose signatures no better key verifies.
    fn unproven_signers(&self, way: &WayIn, event: &Unverified) -> Vec<OwnedServerName> {
        let (key_use, at, asker) = (way.route.key_use(), event.origin_server_ts(), way.asker());
        let is_proven = |server: &ServerName| {
            let key = |id: &str| self.keys.event_key(&way.room_id, server, id, at, key_use, asker);
            event.is_signed_by(server, |id| Some(key(id)?.0))
        };
        let signers = event.required_signatures().iter().map(|by| by.server());
        signers.filter(|server| !is_proven(server)).map(ToOwned::to_owned).collect()
    }

    async fn is_vouched_for(
        &self,
        way: &WayIn,
        event: &Unverified,
        signers: &[OwnedServerName],
    ) -> bool {
        let (id, at) = (&way.room_id, event.origin_server_ts());
        let is_beyond_proof =
            |server: &_| self.keys.is_beyond_proof(id, server, way.route.key_use());
        let Some(room) = way.room.as_ref().filter(|_| signers.iter().all(|it| is_beyond_proof(it)))
        else {
            return false;
        };
        let mut grounds = Vec::new();
        for server in signers {
            let by_server = event.required_signatures().iter().filter(|by| by.server() == server);
            let key = by_server.flat_map(Signatures::key_ids).find_map(|key_id| {
                let key = self.keys.vouched_key(id, server, key_id, at)?;
                event.is_signed_by(server, |it| (it == key_id).then_some(key)).then_some(key)
            });
            if let Some(key) = key {
                grounds.push((server.clone(), Ground::MembersKey(Box::new(key))));
            } else if self.keys.is_unknown_to_all(id, server)
                && way.witnesses().await.includes(&way.origin)
            {
                grounds.push((server.clone(), Ground::WitnessHasIt));
            } else {
                return false;
            }
        }
        let event = event.claimed().clone();
        let judge = move |view: &View| -> Result<bool> {
            for (server, ground) in &grounds {
                let (room, id) = (view.id(), event.id());
                if !view.confirmed_levels()?.needs_no_power(view.version(), &event, server) {
                    tracing::debug!(%room, %id, %server, "it needs power, and so a better key");
                    return Ok(false);
                } else if !fits_our_state(view, &event, server, ground)? {
                    tracing::debug!(%room, %id, %server, "the key that members vouch for does not fit our state");
                    return Ok(false);
                }
            }
            Ok(true)
        };
        room.read(judge).await.unwrap_or(false)
    }
}

/// In a public room anybody could be a member, and a true one looks like an outsider while its join
/// waits for the dead server's events.
async fn ask_members(keys: KeyRing, way: WayIn, server: OwnedServerName) {
    let Some(room) = &way.room else { return };
    let bringer = match way.asker() {
        Asker::Rooms => Bringer::Member(&way.origin),
        _ if room.read(View::is_public).await.unwrap_or(false) => Bringer::Outsider(&way.origin),
        _ => return,
    };
    let (witnesses, status) = (way.witnesses().await, room.status());
    let members = status.destinations.servers().filter(|it| status.acl.allows(it));
    keys.ask_members(&server, &witnesses, bringer, members).await;
}

/// Whether what `server` has signed in our state rests on the same ground: the sender's own member
/// event, and some of its other users'. A signature fits only one key, so those are a veto of our own.
/// Partial state cannot tell that there are none.
fn fits_our_state(view: &View, event: &Pdu, server: &ServerName, ground: &Ground) -> Result<bool> {
    let state = view.status().state;
    if state.is_partial() {
        return Ok(false);
    }
    let senders = state.known().get(view, Slot::member(event.sender())).transpose();
    let others = state.known().entries(view, Prefix::server(server)).take(MEMBERS_COMPARED);
    for entry in senders.into_iter().chain(others) {
        let held = view.event(entry?.event)?;
        let is_invite = held.membership() == Some(Membership::Invite)
            && held.target().is_some_and(|user| user.server_name() == server);
        let fits = || match ground {
            Ground::MembersKey(key) => held.is_signed_by(view.version(), server, |_| Some(**key)),
            Ground::WitnessHasIt => !is_invite && !view.status().unproven.contains(held.index),
        };
        if (is_invite || held.sender().server_name() == server) && !fits() {
            return Ok(false);
        }
    }
    Ok(true)
}
