//! Checking an event that was asked for by itself, and telling the room if no key verifies it (ruling 31).

use std::time::Duration;

use ruma::{EventId, OwnedServerName};
use serde_json::value::RawValue;
use wade_graph::{Membership, Unverified, Verified};
use wade_keys::{
    KeyNeed, Route,
    verify::{self, Refused},
};
use wade_rooms::{Credence, KeySearch, NeededAs, View};

use super::{Answer, PeerClient, unusable::PATIENCE};
use crate::failure::Result;

/// A message changes no state, and in a busy room all that is said afterwards descends from it. So it holds up its
/// children no longer than it would its own transaction (journal/senders-that-stall.md).
const KEY_OF_A_PARENT: Duration = Duration::from_secs(1);

impl PeerClient {
    /// `pdu` is the server's answer about the event `id`.
    pub(super) async fn take_single(&self, id: &EventId, pdu: Box<RawValue>) -> Result<Answer> {
        let answer = |events| Answer { size: 1, events, silent_signer: None };
        let event = verify::parse(self.room.version(), self.room.id(), &pdu).ok();
        let Some(event) = event.filter(|event| event.id() == id) else { return Ok(answer(vec![])) };
        let mut way = self.way_in();
        if self.is_awaited(id) {
            match self.check(&event) {
                Ok(verified) => {
                    let unless_held = |view: &View| {
                        view.has_intact(verified.id()).map(|is| (!is).then_some(verified))
                    };
                    return Ok(answer(Vec::from_iter(self.room.read(unless_held).await?)));
                }
                Err(Refused::KeyUnavailable { .. }) => {
                    self.room.report_keyless(id.to_owned(), KeySearch::UnderWay).await?;
                    if let Some(old) = self.verify_as_history(&event).await? {
                        return Ok(answer(vec![old]));
                    }
                    if event.listed().is_none() && self.silent_signer(&event).is_some() {
                        way = way.waiting_at_most(
                            self.clients.keys.lateness().unwrap_or_default().max(KEY_OF_A_PARENT),
                        );
                    }
                }
                Err(_) => {}
            }
        }
        let events = self.clients.verifier.sift(&way, &self.room, vec![pdu]).await?;
        if !events.is_empty() {
            return Ok(answer(events));
        }
        let is_passed = self.report_failure(&event).await?;
        let silent_signer = self.silent_signer(&event);
        tracing::debug!(%id, ?silent_signer, is_passed, "a fetched event is of no use, or held");
        Ok(match self.replace_or_do_without(event, silent_signer.as_ref()).await? {
            Fate::Replaced(copy) => answer(vec![*copy]),
            Fate::DoneWithout if is_passed => Answer { silent_signer, ..answer(vec![]) },
            Fate::DoneWithout | Fate::Awaited => answer(vec![]),
        })
    }

    /// For a message from before our join, a second-hand key will do (ruling 32). To pass through it instead would
    /// lead ever further into history, where each state must be told.
    async fn verify_as_history(&self, event: &Unverified) -> Result<Option<Verified>> {
        let (boundary, parents) = (self.room.status().join_boundary, event.prev_events().to_vec());
        if !event.claimed().is_plain_message() || !boundary.is_after(event.claimed()) {
            return Ok(None);
        }
        // Its depth and its date are only claims.
        let follows_news = move |view: &View| -> Result<_> {
            let mut held = parents.iter().filter_map(|id| view.find(id).transpose());
            held.try_fold(false, |any, parent| Ok(any || !boundary.is_after(&*parent?)))
        };
        if self.room.read(follows_news).await? {
            return Ok(None);
        }
        let way = self.by(Route::Backfill).before_our_join().way_in();
        let outcome = self.clients.verifier.verify_one(&way, event.clone()).await;
        Ok(outcome.ok().filter(|it| it.is_proven()))
    }

    fn is_awaited(&self, id: &EventId) -> bool {
        self.room.watch().borrow().missing.get(id).is_some_and(|it| it.needed_as != NeededAs::Hole)
    }

    fn check(&self, event: &Unverified) -> verify::Outcome {
        self.clients.verifier.check(&self.way_in(), vec![event.clone()]).swap_remove(0)
    }

    /// A signer of `event` of which we have no key at all. For the room's past a witness may yet give one.
    fn silent_signer(&self, event: &Unverified) -> Option<OwnedServerName> {
        let status = self.room.watch();
        let is_past = self.is_before_our_join
            || status
                .borrow()
                .resync
                .iter()
                .flat_map(|it| &it.join_parents)
                .any(|id| id == event.id());
        let lacked =
            KeyNeed::of(event).find(|need| !is_past && self.clients.keys.lacks_every_key(need));
        lacked.map(|need| need.server().to_owned())
    }

    /// Tells the room if it lacks `event`, and that is still refused. Any refusal counts, since the room may have built on
    /// the event all the same. Says whether the room need hear no more of it.
    async fn report_failure(&self, event: &Unverified) -> Result<bool> {
        let (id, is_awaited) = (event.id(), self.is_awaited(event.id()));
        if !is_awaited && event.listed().is_none() || self.check(event).is_ok() {
            return Ok(true);
        } else if !is_awaited || !self.room.report_keyless(id.to_owned(), KeySearch::Failed).await?
        {
            return self.attest(vec![event.claimed().clone()], None).await;
        }
        let (run, changes) = self.with_keyless_ancestors(event).await?;
        let may_go_on = self.attest(changes, Some(event.hash())).await?;
        if may_go_on {
            self.room.pass_through(id.to_owned(), run).await?;
        }
        Ok(may_go_on)
    }

    /// For a missing state event that is unproven or unstorable: a witness's better copy. If there is none, the
    /// events that cite it go on without it.
    async fn replace_or_do_without(
        &self,
        event: Unverified,
        silent_signer: Option<&OwnedServerName>,
    ) -> Result<Fate> {
        let id = event.id();
        let Some(listed) = event.listed() else { return Ok(Fate::DoneWithout) };
        if !self.room.watch().borrow().missing.contains_key(id)
            || matches!(self.check(&event), Ok(_) | Err(Refused::Banned | Refused::WrongRoom))
        {
            return Ok(Fate::Awaited);
        }
        if silent_signer.is_none()
            && let Some(copy) = self.better_copy(id).await?
        {
            return Ok(Fate::Replaced(copy));
        }
        let is_long_silent =
            |signer: &OwnedServerName| self.clients.keys.sought_in_vain_for(signer) >= PATIENCE;
        if !self.clients.keyless_since.is_overdue(listed.hash)
            && !silent_signer.is_some_and(is_long_silent)
        {
            return Ok(Fate::Awaited);
        }
        // Its children need not wait for the witnesses, one of which may stall too.
        self.room.go_on_without(vec![(listed, Credence::None)]).await?;
        let credence = self.credence(id).await?;
        self.room.go_on_without(vec![(listed, credence)]).await?;
        // What cites it may wait for a witness that has yet to get it. And any change but a join may need
        // attesting later, when the state is full or its sender has come to power.
        let is_settled =
            credence == Credence::Witnessed && listed.membership == Some(Membership::Join);
        Ok(if is_settled { Fate::DoneWithout } else { Fate::Awaited })
    }
}

/// What becomes of an event that was refused.
enum Fate {
    Replaced(Box<Verified>),
    DoneWithout,
    Awaited,
}
