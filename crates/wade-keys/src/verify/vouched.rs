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
use wade_graph::{Pdu, Slot, Unverified};
use wade_rooms::{Result, View};
use wade_tasks::spawn;

use super::{Outcome, Refused, Verifier};
use crate::{
    KeyRing, WayIn,
    key_ring::{Asker, Bringer},
};

/// Why a server is taken to have signed an event.
#[derive(Clone, Copy)]
enum Ground {
    /// The key on which the members agree verifies its signature.
    MembersKey,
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
            if event.is_signed_by(server, |key| self.keys.vouched_key(id, server, key, at)) {
                grounds.push((server.clone(), Ground::MembersKey));
            } else if self.keys.is_unknown_to_all(id, server)
                && way.witnesses().await.includes(&way.origin)
            {
                grounds.push((server.clone(), Ground::WitnessHasIt));
            } else {
                return false;
            }
        }
        let (keys, event) = (self.keys.clone(), event.claimed().clone());
        let judge = move |view: &View| -> Result<bool> {
            for (server, ground) in &grounds {
                let (room, id) = (view.id(), event.id());
                if !view.confirmed_levels()?.needs_no_power(view.version(), &event, server) {
                    tracing::debug!(%room, %id, %server, "it needs power, and so a better key");
                    return Ok(false);
                } else if !fits_our_state(&keys, view, &event, server, *ground)? {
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

/// Whether what our state has from `server` rests on the same ground: the sender's own member event,
/// and one of any other member's. A signature fits only one key, so those are a veto of our own.
fn fits_our_state(
    keys: &KeyRing,
    view: &View,
    event: &Pdu,
    server: &ServerName,
    ground: Ground,
) -> Result<bool> {
    let senders = view.status().state.known().event(view, Slot::member(event.sender()))?;
    let held = senders.into_iter().chain(view.members_on(server, 1)?);
    Ok(held.filter(|held| held.sender().server_name() == server).all(|held| match ground {
        Ground::MembersKey => Unverified::of_stored(view.version(), &held)
            .is_ok_and(|held| keys.is_signed_with_vouched_key(&held, server)),
        Ground::WitnessHasIt => !view.status().unproven.contains(held.index),
    }))
}
