//! Invites and knocks that the room may not have, though no event that we were sent has ended them.
//!
//! An invite fails if our answer to it is lost, and loses if it crosses its sender's ban or demotion. A Wade
//! server tells us of either, and we then keep the invite itself among its removals, as a doubt. A plain one
//! does not even tell us of a ban. So we also ask unprompted, after a minute and then ever more rarely.
//!
//! A knock that an invite replaces is kept among its removals too. The template for a leave shows which of
//! them the room has (journal/asking-about-invites.md).

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use ruma::{
    RoomId, RoomVersionId, ServerName, UserId,
    api::federation::membership::{
        prepare_join_event::v1 as make_join, prepare_leave_event::v1 as make_leave,
    },
    serde::Raw,
};
use wade_graph::{Draft, Membership, Pdu, RoomVersion};
use wade_protocol::failed_invite::FailedInvite;
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::Result;
use wade_store::{Batch, Store};

use super::{
    DisputedInvites,
    answers::{Answer, ThirdAnswer, believed},
};
use crate::outside::{named_servers, outside_event};

/// When the pauses have grown to this, an invite that has succeeded is in the room, and so is a ban that beats it.
const SETTLED: Duration = Duration::from_mins(2);
/// When they have grown to this, even a slow inviter has put the invite into the room or given up.
const UNPROMPTED: Duration = Duration::from_mins(1);
/// A server that lacks the invite when they have grown to this is not waited for any more.
const SPREAD: Duration = Duration::from_mins(10);
const MOST_ASKED: usize = 8;

pub(super) enum Outcome {
    Stands,
    GivesWayTo(Box<Pdu>),
    Open,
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
        let room = invite.room_id();
        let is_doubted = kept.iter().any(|it| it.id() == invite.id());
        if !is_doubted && pause < UNPROMPTED {
            return Ok(Outcome::Stands);
        }
        let undecided = if is_doubted { Outcome::Open } else { Outcome::Stands };
        let answers = self.answers_about(user, invite, is_doubted, pause).await?;
        let is_cited = |event: &Pdu| answers.iter().any(|it| it.cites(event.id()));
        let knock = kept.into_iter().find(|it| it.membership() == Some(Membership::Knock));
        if !is_cited(invite) {
            if self.is_joining(room, user).await? {
                return Ok(undecided);
            } else if let Some(knock) = knock.filter(is_cited) {
                return Ok(Outcome::GivesWayTo(knock.into()));
            } else if answers.contains(&Answer::Silent) && pause < SETTLED {
                return Ok(undecided);
            } else if answers.contains(&Answer::NothingToLeave) {
                let leave = Draft::membership(user, user, Membership::Leave, [].into());
                let leave = self.rooms.unheard_leave(room, leave, Some(invite.id().into())).await?;
                return Ok(Outcome::GivesWayTo(leave.into()));
            } else if answers.contains(&Answer::Silent) {
                return Ok(undecided);
            }
        }
        // The others may lag, and a further doubt may have come while we asked.
        if !is_doubted || pause < SETTLED {
            return Ok(undecided);
        }
        let mut batch = Batch::default();
        batch.forget_unconfirmed_removal(invite.id(), invite.sender().server_name());
        self.store.commit(batch).await?;
        Ok(Outcome::Stands)
    }

    /// A leave would stop the join, which may need no invite.
    async fn is_joining(&self, room: &RoomId, user: &UserId) -> Result<bool> {
        let (room, user) = (room.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.join_began(&room, &user)).await?.is_some())
    }

    /// Asks the server that made `invite` or took the knock, and if need be those that it names. Gives the
    /// answers that are [`believed`].
    async fn answers_about(
        &self,
        user: &UserId,
        invite: &Pdu,
        is_doubted: bool,
        pause: Duration,
    ) -> Result<Vec<Answer>> {
        let (room, payer) = (invite.room_id(), invite.sender().server_name().to_owned());
        let (who, place, id) = (user.to_owned(), room.to_owned(), invite.id().to_owned());
        let read = move |store: &Store| -> wade_store::Result<_> {
            Ok((store.membership(&who, &place)?, store.holders_of_invite(&id)?))
        };
        let (record, holders) = self.store.read(read).await?;
        let outside = record.and_then(|it| it.outside);
        let named =
            outside.iter().flat_map(|it| [it.via.clone(), named_servers(room, it)].concat());
        let mut seen = BTreeSet::from([user.server_name().to_owned()]);
        let mut servers =
            [payer.clone()].into_iter().chain(named).filter(|it| seen.insert(it.clone()));
        let Some(first) = servers.next() else { return Ok(Vec::new()) };
        let mut others = Vec::from_iter(servers.take(MOST_ASKED));

        let turn = if is_doubted { None } else { Some(self.unprompted.take(first.clone()).await) };
        let first = self.ask(&first, room, user).await;
        drop(turn);
        if first.is_informed() {
            // They can stand in for it later only if they are seen to have the invite while that stands.
            let is_new = (UNPROMPTED..SPREAD).contains(&pause) && first.cites(invite.id());
            others.retain(|it| is_new && !holders.contains(it));
        } else if first == Answer::Silent && pause < UNPROMPTED {
            others.clear();
        }
        others.retain(|_| self.inquiries.spend(&payer, 1).is_ok());
        let answers = join_all(Vec::from_iter(others.iter().map(|it| self.ask(it, room, user))));

        let (mut batch, mut thirds) = (Batch::default(), Vec::new());
        for (server, answer) in others.iter().zip(answers.await) {
            let has_cited_it_before = holders.contains(server);
            if !has_cited_it_before && answer.cites(invite.id()) {
                batch.add_holder_of_invite(user, invite, server);
            }
            thirds.push(ThirdAnswer { answer, has_cited_it_before });
        }
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        Ok(believed(invite.id(), first, is_doubted, thirds))
    }

    async fn ask(&self, server: &ServerName, room: &RoomId, user: &UserId) -> Answer {
        let request = make_leave::Request::new(room.to_owned(), user.to_owned());
        match self.transport.send_within(server, request, TEMPLATE_LIMITS).await {
            Ok(offer) => {
                let cited = Raw::<()>::from_json(offer.event).get_field("auth_events");
                Answer::Cites(cited.ok().flatten().unwrap_or_default())
            }
            Err(error) => match error.denial().map(u16::from) {
                Some(403) => self.weigh_refusal(server, room, user).await,
                Some(400 | 404) => Answer::NotInTheRoom,
                _ => Answer::Silent,
            },
        }
    }

    /// Two kinds of server refuse a leave just as one does that has no invite, so it is asked for joins too.
    async fn weigh_refusal(&self, server: &ServerName, room: &RoomId, user: &UserId) -> Answer {
        let refusal_of_a_join_in = async |versions| {
            let mut request = make_join::Request::new(room.to_owned(), user.to_owned());
            request.ver = versions;
            let answer = self.transport.send_within(server, request, TEMPLATE_LIMITS).await;
            answer.err().map(|error| error.denial().map(u16::from))
        };
        match refusal_of_a_join_in(RoomVersion::ALL.map(RoomVersion::id).into()).await {
            None | Some(Some(400)) => Answer::NothingToLeave,
            // One has left the room or has partial state, which lacks our user whatever the room has.
            Some(Some(404)) => Answer::NotInTheRoom,
            // The other shuts us out, by the room's ACL or its own list. A server finds fault with a version
            // that no room of ours has only if it hears us at all, and before it looks at the user.
            Some(Some(403)) => match refusal_of_a_join_in(vec![RoomVersionId::V1]).await {
                None | Some(Some(400)) => Answer::NothingToLeave,
                Some(_) => Answer::Silent,
            },
            Some(_) => Answer::Silent,
        }
    }
}
