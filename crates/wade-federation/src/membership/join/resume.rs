//! Joins that a crash or a lost answer cut short.
//!
//! Once a resident has taken our join the room counts the user in, whether or not we lived to save
//! that. So a join is noted before it is sent, and one that is still noted at a start is made again.
//! So is one that was sent and then failed for a passing reason, though its user has been told so.
//! One that is given up is noted as such, since its resident could bring it out at any later time.

use std::time::Duration;

use futures_util::future::{OptionFuture, join_all};
use http::StatusCode;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedServerName, RoomId, UInt, UserId,
    api::federation::event::get_event::v1 as get_event,
};
use tokio::time;
use wade_graph::{Draft, Membership, Pdu, Slot, Unverified};
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::TEMPLATE_LIMITS,
};
use wade_rooms::MembershipRecord;
use wade_store::{
    Batch, Store, StreamPosition,
    joins::{BegunJoin, SentJoin},
};
use wade_tasks::{Backoff, spawn_worker};

use super::{Departure, Occasion, is_overtaken, unanswered::Unanswered};
use crate::{
    AUTHORISER,
    membership::{
        Remote, content_of,
        handshake::{Signed, may_pass},
    },
};

/// With these pauses the attempts span about an hour.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
const ATTEMPTS: u32 = 13;
/// A resident that asks for a longer wait gets this. Another may be ready sooner.
const LONGEST_WAIT: Duration = Duration::from_mins(5);
/// The power levels and the join rule.
const SETTINGS_CITED: usize = 2;

/// Where earlier joins were sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Through {
    AnyResident,
    /// Each names an authoriser of its own for a restricted join, and cites that user's member event.
    OtherResidents,
}

impl Remote {
    pub(crate) async fn resume_joins(&self) -> wade_store::Result<()> {
        for (join, began) in self.store.read(Store::begun_joins).await? {
            self.finish_later(join, began, Some(MilliSecondsSinceUnixEpoch(UInt::MIN)), None);
        }
        Ok(())
    }

    /// Whether a join of `user` is under way, or will be made again.
    pub async fn is_joining(&self, room: &RoomId, user: &UserId) -> Result<bool, RemoteError> {
        Ok(self.via_of_begun_join(room, user).await?.is_some())
    }

    pub(in crate::membership) async fn via_of_begun_join(
        &self,
        room: &RoomId,
        user: &UserId,
    ) -> Result<Option<Vec<OwnedServerName>>> {
        let (room, user) = (room.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.via_of_begun_join(&room, &user)).await?)
    }

    /// Waits for a join that has put its user in after their request had ended. For one caller only.
    pub async fn next_late_join(&self) -> Option<BegunJoin> {
        self.late_joins.1.lock().await.recv().await
    }

    /// `asked_at` is `None` for a member's join that is only made again. The last attempt may have had a `failure`.
    pub(super) fn finish_later(
        &self,
        join: BegunJoin,
        began: StreamPosition,
        asked_at: Option<MilliSecondsSinceUnixEpoch>,
        failure: Option<&Failure>,
    ) {
        let (remote, wait) = (self.clone(), failure.and_then(wait_asked_by));
        spawn_worker("unfinished join", async move {
            OptionFuture::from(wait.map(time::sleep)).await;
            let finish = async {
                remote.resume(join.clone(), began, asked_at).await?;
                if asked_at.is_none() || !remote.is_in(&join).await? {
                    return Ok(());
                }
                remote.late_joins.0.send(join.clone()).expect("the receiver is kept beside it");
                remote.renew_profile(&join).await
            };
            if let Err(failure) = finish.await {
                let BegunJoin { room, user, .. } = join;
                tracing::warn!(%room, %user, "a join could not be finished: {failure}");
            }
        });
    }

    pub(super) async fn resume(
        &self,
        join: BegunJoin,
        began: StreamPosition,
        asked_at: Option<MilliSecondsSinceUnixEpoch>,
    ) -> Result<()> {
        let occasion = if asked_at.is_some() { Occasion::Asked } else { Occasion::Lost };
        let mut pauses = (1..ATTEMPTS).map(|n| BACKOFF.nth(n - 1));
        loop {
            let under_way = self.joins.begin(join.clone());
            under_way.after(|_| true).await;
            let record = self.record(&join.room, &join.user).await?;
            // From the same reading, or a leave between two would pass for one from before the join.
            let departure = record.as_ref().map(Departure::of).unwrap_or_default();
            if let Some(newer) = record.filter(|it| overtakes(it, began)) {
                // The resident itself can send an invite, and take it back.
                let abandoned = asked_at.filter(|_| newer.outside.is_some());
                return self.end_overtaken(&join, began, abandoned).await;
            }
            if self.has_been_repeated(&join, began).await?
                && let Some(pause) = pauses.next()
            {
                drop(under_way);
                time::sleep(pause).await;
                continue;
            }
            let (room, user) = (join.room.clone(), join.user.clone());
            let earlier = self.store.read(move |store| store.sent_joins(&room, &user)).await?;
            let unanswered = Unanswered::default();
            let outcome = self.shake_hands(&join, occasion, departure, &earlier, &unanswered).await;
            if outcome.as_ref().is_err_and(is_overtaken) {
                return self.end_overtaken(&join, began, asked_at).await;
            }
            // The one that refuses may lag, and the silent one may have taken the join.
            let is_open = |failure: &Failure| {
                may_pass(failure) || matches!(failure, Failure::Peer(..)) && !unanswered.is_empty()
            };
            match pauses.next().filter(|_| outcome.as_ref().is_err_and(is_open)) {
                Some(pause) => {
                    drop(under_way);
                    let asked = outcome.as_ref().err().and_then(wait_asked_by);
                    time::sleep(pause.max(asked.unwrap_or_default())).await;
                }
                None => {
                    if outcome.as_ref().is_err_and(|it| it.denial().map(u16::from) == Some(403)) {
                        self.end_spent_invite(&join.room, &join.user, began).await?;
                    }
                    let abandoned = asked_at.filter(|_| outcome.as_ref().is_err_and(is_given_up));
                    return self.end_join(&join, began, abandoned).await.and(outcome);
                }
            }
        }
    }

    /// Whether a later request for `join` is unfinished too. Its attempts then stand for both.
    async fn has_been_repeated(&self, join: &BegunJoin, began: StreamPosition) -> Result<bool> {
        let BegunJoin { room, user, via, .. } = join.clone();
        let read = move |store: &Store| -> wade_store::Result<_> {
            let later_via = store.via_of_begun_join(&room, &user)?.unwrap_or_default();
            Ok(store.join_began(&room, &user)?.is_some_and(|latest| latest > began)
                && via.iter().all(|server| later_via.contains(server)))
        };
        Ok(self.store.read(read).await?)
    }

    async fn end_overtaken(
        &self,
        join: &BegunJoin,
        began: StreamPosition,
        abandoned: Option<MilliSecondsSinceUnixEpoch>,
    ) -> Result<()> {
        self.end_join(join, began, abandoned).await?;
        tracing::debug!(room = %join.room, user = %join.user, "an unfinished join was overtaken");
        Ok(())
    }

    pub(super) async fn note_as_sent(&self, join: &Pdu) -> Result<SentJoin> {
        let sent = SentJoin { id: join.id().to_owned(), auth_events: join.auth_events().to_vec() };
        let mut batch = Batch::default();
        batch.add_sent_join(join.room_id(), join.sender(), sent.clone());
        self.store.commit(batch).await?;
        Ok(sent)
    }

    /// Whether a join that is made again cites a member event of its user that has come since the `earlier`
    /// ones. We cannot fetch that from outside, but we know how many other events a join cites.
    pub(super) async fn may_undo_a_kick(
        &self,
        join: &Signed,
        earlier: &[SentJoin],
        through: Through,
    ) -> Result<bool> {
        if earlier.is_empty() {
            return Ok(false);
        }
        let (Signed { event, version, .. }, cited) = (join, join.event.auth_events());
        let cites_create = !version.rules().authorization.room_create_event_id_as_room_id;
        let cites_authoriser = content_of(event).contains_key(AUTHORISER);
        let others = SETTINGS_CITED + usize::from(cites_create) + usize::from(cites_authoriser);
        let recorded = self.record(event.room_id(), event.sender()).await?;
        let is_known = recorded.and_then(|it| it.event_id).is_some_and(|id| cited.contains(&id))
            || earlier.iter().any(|sent| {
                let new = cited.iter().filter(|id| !sent.auth_events.contains(id)).count();
                cited.contains(&sent.id)
                    || new <= usize::from(cites_authoriser && through == Through::OtherResidents)
            });
        Ok(cited.len() > others && !is_known && !self.cites_a_lost_join(join, earlier).await)
    }

    /// We may have lost the note of a later join with a disk. The resident then counts us in, and serves it.
    async fn cites_a_lost_join(&self, join: &Signed, earlier: &[SentJoin]) -> bool {
        let Signed { server, version, event, .. } = join;
        let is_new = |id: &&_| earlier.iter().all(|sent| !sent.auth_events.contains(id));
        let are_joins = event.auth_events().iter().filter(is_new).map(|id| async move {
            let request = get_event::Request::new(id.clone());
            let answer = self.peer_clients.transport.send_within(server, request, TEMPLATE_LIMITS);
            let cited = answer.await.ok().and_then(|it| Unverified::parse(*version, &it.pdu).ok());
            // A resident that forges one gains nothing, since it could as well cite an earlier one.
            cited.as_ref().map(Unverified::claimed).is_some_and(|it| {
                it.id() == id
                    && it.target() == event.target()
                    && it.membership() == Some(Membership::Join)
            })
        });
        join_all(Vec::from_iter(are_joins)).await.contains(&true)
    }

    /// A change of profile goes only to the rooms that the user is in by then.
    async fn renew_profile(&self, join: &BegunJoin) -> Result<()> {
        let Some(room) = self.rooms.get(&join.room) else { return Ok(()) };
        let (user, slot) = (join.user.clone(), Slot::member(&join.user));
        let member = room.read(move |view| view.status().state.known().event(view, slot)).await?;
        let profile = self.store.read(move |store| store.profile(&user)).await?;
        let member = member.filter(|it| it.membership() == Some(Membership::Join));
        let (Some(member), Some(profile)) = (member, profile) else { return Ok(()) };
        let fields = [
            ("displayname", profile.displayname),
            ("avatar_url", profile.avatar_url.map(String::from)),
        ];
        let content = content_of(&member);
        if fields
            .iter()
            .any(|(name, text)| content.get(*name).and_then(|it| it.as_str()) != text.as_deref())
        {
            let content =
                fields.into_iter().filter_map(|(name, text)| Some((name.into(), text?.into())));
            let draft =
                Draft::membership(&join.user, &join.user, Membership::Join, content.collect());
            room.replace(member.index, draft).await?;
        }
        Ok(())
    }

    pub(super) async fn begin_join(&self, join: &BegunJoin) -> Result<StreamPosition> {
        let mut batch = Batch::default();
        batch.begin_join(join.clone());
        Ok(self.store.commit(batch).await?)
    }

    /// Whether the user has been in the room since a join `began`, and is banned. If the ban loses, they are to be back.
    async fn was_in_until_a_ban(
        &self,
        record: Option<&MembershipRecord>,
        began: StreamPosition,
    ) -> Result<bool> {
        let banned = record.filter(|it| it.membership == Membership::Ban);
        let Some((room, left)) =
            banned.and_then(|it| self.rooms.get(&it.room_id).zip(it.departure))
        else {
            return Ok(false);
        };
        Ok(room
            .read(move |view| view.mark(began))
            .await?
            .is_none_or(|it| it.log_end < left.log_end))
    }

    /// The joins that we have signed since `abandoned` are never to put the user in.
    pub(super) async fn end_join(
        &self,
        join: &BegunJoin,
        began: StreamPosition,
        abandoned: Option<MilliSecondsSinceUnixEpoch>,
    ) -> Result<()> {
        let mut batch = Batch::default();
        batch.end_join(&join.room, &join.user, began);
        let record = self.record(&join.room, &join.user).await?;
        if let Some(since) = abandoned
            && !self.was_in_until_a_ban(record.as_ref(), began).await?
            && !self.is_in(join).await?
        {
            let until = self.rooms.date_from_outside(&join.room, &join.user).await?;
            batch.abandon_joins(&join.room, &join.user, [since, until]);
            // If a state merely lacks the user, it may be wrong, and their earlier join then stands.
            let has_only_lapsed = record.is_some_and(|it| it.event_id.is_none());
            if let Some(room) = self.rooms.get(&join.room).filter(|_| !has_only_lapsed) {
                room.record_departure(join.user.clone()).await?;
            }
        }
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

/// Whether the user's membership has changed, since their join `began`, in a way that ends that join.
/// An invite does not, unless it may follow an exit: it can cross the join, and anybody can send one.
fn overtakes(record: &MembershipRecord, began: StreamPosition) -> bool {
    let is_only_invited = record.membership == Membership::Invite
        && record.departure.is_none()
        && record.outside_exit.as_ref().is_none_or(|&(_, position)| position <= began);
    // A state that merely lacks the user is nobody's word that they are to stay out.
    record.position > began && record.event_id.is_some() && !is_only_invited
}

fn wait_asked_by(failure: &Failure) -> Option<Duration> {
    let refusal = failure.refusal().filter(|it| it.status == StatusCode::TOO_MANY_REQUESTS)?;
    Some(refusal.retry_after?.min(LONGEST_WAIT))
}

/// For a join that was sent. A resident whose answer was no good would only give it again.
pub(super) fn may_have_been_taken(failure: &Failure) -> bool {
    may_pass(failure) && !matches!(failure, Failure::Peer(_, wade_net::Error::BadAnswer(_)))
}

/// For a join that is not tried again. After a failure of our own, the room may yet bring it.
pub(super) fn is_given_up(failure: &Failure) -> bool {
    !matches!(failure, Failure::Room(_)) || is_overtaken(failure)
}
