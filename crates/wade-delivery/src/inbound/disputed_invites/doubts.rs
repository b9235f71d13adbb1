//! Invites that the room may not have, though no event has ended them.
//!
//! An invite fails if our answer to it is lost, and loses if it crosses its sender's ban or demotion. A Wade
//! server tells us of either, and we then keep the invite itself among its removals, as a doubt. A knock that
//! an invite replaces is kept there too. The template for a leave shows which of them the room has.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use ruma::{
    OwnedEventId, RoomId, ServerName, UserId,
    api::federation::membership::prepare_leave_event::v1 as make_leave, serde::Raw,
};
use wade_graph::{Draft, Membership, Pdu};
use wade_protocol::failed_invite::FailedInvite;
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::Result;
use wade_store::Batch;

use super::DisputedInvites;
use crate::outside::{named_servers, outside_event};

/// When the pauses have grown to this, an invite that has succeeded is in the room, and so is a ban that beats it.
const SETTLED: Duration = Duration::from_mins(2);
const MOST_ASKED: usize = 8;

pub(super) enum Outcome {
    Stands,
    GivesWayTo(Box<Pdu>),
    Open,
}

/// What a server says when a user is to leave.
#[derive(PartialEq)]
enum Answer {
    Cites(Vec<OwnedEventId>),
    NothingToLeave,
    NotInTheRoom,
    Silent,
}

impl DisputedInvites {
    /// Asks at once, so that the invite is gone when its sender hears that it has failed.
    pub(in crate::inbound) async fn note_failure(
        &self,
        FailedInvite { room_id, user_id, event_id }: FailedInvite,
        origin: &ServerName,
    ) -> Result<()> {
        if let Some((_, invite)) = outside_event(&self.store, &user_id, &room_id).await?
            && invite.id() == event_id
            && invite.sender().server_name() == origin
            && !self.is_in(&room_id)
        {
            self.note(&user_id, &event_id, &invite).await?;
            self.settle(&user_id, &room_id, &event_id, Duration::ZERO).await?;
        }
        Ok(())
    }

    /// `kept` has the `invite` if its server has put it in doubt, and the knock that it replaced.
    pub(super) async fn weigh_doubts(
        &self,
        user: &UserId,
        invite: &Pdu,
        kept: Vec<Pdu>,
        pause: Duration,
    ) -> Result<Outcome> {
        let (room, inviters) = (invite.room_id(), invite.sender().server_name());
        let is_doubted = kept.iter().any(|it| it.id() == invite.id());
        if kept.is_empty() {
            return Ok(Outcome::Stands);
        } else if !is_doubted && pause < SETTLED {
            return Ok(Outcome::Open);
        }
        let mut answers = vec![self.ask(inviters, room, user).await];
        if answers == [Answer::NotInTheRoom] {
            answers = self.ask_others(inviters, room, user).await?;
        }
        let is_cited = |event: &Pdu| {
            let id = event.id().to_owned();
            answers.iter().any(|it| matches!(it, Answer::Cites(ids) if ids.contains(&id)))
        };
        let knock = kept.into_iter().find(|it| it.membership() == Some(Membership::Knock));
        if !is_cited(invite) {
            if self.is_joining(room, user).await? {
                return Ok(Outcome::Open);
            } else if let Some(knock) = knock.filter(is_cited) {
                return Ok(Outcome::GivesWayTo(knock.into()));
            } else if answers.contains(&Answer::Silent) && pause < SETTLED {
                return Ok(Outcome::Open);
            } else if is_doubted && answers.contains(&Answer::NothingToLeave) {
                let leave = Draft::membership(user, user, Membership::Leave, [].into());
                let leave = self.rooms.unheard_leave(room, leave, Some(invite.id().into())).await?;
                return Ok(Outcome::GivesWayTo(leave.into()));
            } else if answers.contains(&Answer::Silent) {
                return Ok(Outcome::Open);
            }
        }
        // The others may lag, and a further doubt may have come while we asked.
        if pause < SETTLED {
            return Ok(Outcome::Open);
        }
        let mut batch = Batch::default();
        batch.forget_unconfirmed_removal(invite.id(), inviters);
        self.store.commit(batch).await?;
        Ok(Outcome::Stands)
    }

    /// A leave would stop the join, which may need no invite.
    async fn is_joining(&self, room: &RoomId, user: &UserId) -> Result<bool> {
        let (room, user) = (room.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.join_began(&room, &user)).await?.is_some())
    }

    /// Asks the servers that the invite names.
    async fn ask_others(
        &self,
        inviters: &ServerName,
        room: &RoomId,
        user: &UserId,
    ) -> Result<Vec<Answer>> {
        let (who, id) = (user.to_owned(), room.to_owned());
        let record = self.store.read(move |store| store.membership(&who, &id)).await?;
        let outside = record.and_then(|it| it.outside);
        let mut named = BTreeSet::from_iter(outside.iter().flat_map(|it| named_servers(room, it)));
        named.retain(|it| it != inviters && it != user.server_name());
        let asked =
            Vec::from_iter(named.iter().take(MOST_ASKED).map(|it| self.ask(it, room, user)));
        Ok(join_all(asked).await)
    }

    async fn ask(&self, server: &ServerName, room: &RoomId, user: &UserId) -> Answer {
        let request = make_leave::Request::new(room.to_owned(), user.to_owned());
        match self.transport.send_within(server, request, TEMPLATE_LIMITS).await {
            Ok(offer) => {
                let cited = Raw::<()>::from_json(offer.event).get_field("auth_events");
                Answer::Cites(cited.ok().flatten().unwrap_or_default())
            }
            Err(error) => match error.denial().map(u16::from) {
                Some(403) => Answer::NothingToLeave,
                Some(400 | 404) => Answer::NotInTheRoom,
                _ => Answer::Silent,
            },
        }
    }
}
