//! Hearing of the room's [backlog](crate::backlog), and making what needs the present wait for it (ruling 36).

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName, ServerName};
use tokio::time::{sleep, timeout};
use wade_graph::{Draft, EventHash, Pdu, RoomState};
use wade_tasks::spawn;

use super::{Room, unfinished_edits::Edit};
use crate::{
    Error, Result, View,
    backlog::{Sighting, Sightings},
    engine::Engine,
    send_gate::SendGate,
};

/// In a busy room something is always on its way. No setting turns that into a refusal.
const SHORTEST_WAIT: Duration = Duration::from_secs(2);
/// Another server's user has further residents to try.
const WAIT_OF_A_PEER: Duration = Duration::from_secs(5);

/// What all the handles of a room share.
#[derive(Default)]
pub(super) struct Behind {
    sightings: Mutex<Sightings>,
    /// How many jobs are on their way to the writer with those.
    unheard: AtomicUsize,
    /// Held while the [unfinished edits](super::unfinished_edits) are changed.
    pub(super) saving_edits: tokio::sync::Mutex<()>,
}

/// What a handle knows of the request that it serves.
#[derive(Clone, Copy, Default)]
pub(super) struct Request {
    /// The state when it came, if it may have had to wait.
    seen: Option<RoomState>,
    /// It has waited for the backlog that was known when it came.
    has_waited: bool,
}

impl Room {
    /// `server` says that these are its heads.
    pub fn note_heads(&self, server: &ServerName, heads: &[OwnedEventId]) {
        self.note(server, |it| it.heads = Some(hashes(heads)));
    }

    /// `server` has named these heads, and denies them or has no copy that we can use.
    pub fn note_unusable_heads(&self, server: &ServerName, heads: &[OwnedEventId]) {
        if !heads.is_empty() {
            self.note(server, |it| it.unusable.extend(hashes(heads)));
        }
    }

    /// `origin` has pushed `events`, and they are in the spool.
    pub fn note_spooled<'a>(&self, origin: &ServerName, events: impl Iterator<Item = &'a Pdu>) {
        for event in events {
            self.note(event.author().unwrap_or(origin), |it| it.add_spooled(event, origin));
        }
    }

    /// `giver` has these events, and no key verifies them. The changes of state among them flag the state.
    pub async fn note_keyless(&self, mut events: Vec<Pdu>, giver: OwnedServerName) -> Result<()> {
        let known = self.status.borrow().keyless_changes.clone();
        events
            .retain(|it| it.state_key().is_some() && known.iter().all(|old| old.hash != it.hash()));
        if events.is_empty() {
            return Ok(());
        }
        self.writer.call(move |engine| engine.unapplied().note_keyless(&events, &giver)).await
    }

    /// `teller` has told us a state, and goes without a keyless change of that `depth`. `None` takes that back.
    pub async fn note_keyless_at(&self, teller: OwnedServerName, depth: Option<u64>) -> Result<()> {
        self.writer
            .call_favoured(move |engine| engine.unapplied().note_keyless_at(teller, depth))
            .await
    }

    /// Takes off [`crate::Status::keyless_changes`] the `unfounded`, and those that no longer matter.
    pub async fn review_keyless_changes(&self, unfounded: Vec<EventHash>) -> Result<()> {
        self.writer.call(move |engine| engine.unapplied().review_keyless(&unfounded)).await
    }

    /// Says that these `tips` are ancestors of our heads or would change nothing, so that they flag the state no longer.
    pub async fn dismiss_tips(&self, tips: Vec<EventHash>) -> Result<()> {
        self.update(move |engine| engine.unapplied().dismiss_tips(&tips)).await
    }

    /// Flags the state at once for whatever the witnesses have shown and the room still lacks.
    pub async fn declare_backlog(&self) -> Result<()> {
        let behind = self.behind.clone();
        let declare = move |engine: &mut Engine| {
            behind.hand_over(engine)?;
            engine.unapplied().declare_overdue();
            Ok(())
        };
        let is_needless = !self.has_a_backlog_to_wait_for();
        if is_needless { Ok(()) } else { self.writer.call_favoured(declare).await }
    }

    fn note(&self, server: &ServerName, note: impl FnOnce(&mut Sighting)) {
        let mut sightings = self.behind.sightings.lock();
        if sightings.0.is_empty() {
            self.behind.unheard.fetch_add(1, Ordering::SeqCst);
            let (behind, writer) = (self.behind.clone(), self.writer.clone());
            spawn(async move {
                // A turn that fails may not have run the job, and no other would be started while they are left.
                while writer.call(behind.clone().handing_over()).await.is_err()
                    && !behind.sightings.lock().0.is_empty()
                {
                    sleep(SHORTEST_WAIT).await;
                }
                behind.unheard.fetch_sub(1, Ordering::SeqCst);
            });
        }
        note(sightings.0.entry(server.to_owned()).or_default());
    }

    fn has_a_backlog_to_wait_for(&self) -> bool {
        self.behind.unheard.load(Ordering::SeqCst) > 0
            || self.status.borrow().backlog.awaited_since.is_some()
    }

    /// Whether the peers are yet to be asked after a start, or the room is known to lack what they have.
    pub fn may_be_behind(&self) -> bool {
        *self.send_gate.borrow() != SendGate::Open
            || self.status.borrow().catching_up.is_some()
            || self.has_a_backlog_to_wait_for()
    }

    /// The same room, for a request that is about to wait. A change through this handle is refused if its slot has
    /// changed by the time that it is signed, since its sender has edited what was there before.
    pub fn before_a_wait(&self) -> Self {
        let seen = self.request.seen.or_else(|| Some(self.status.borrow().state));
        Self { request: Request { seen, ..self.request }, ..self.clone() }
    }

    /// Waits for the backlog that is known now, and gives a handle that waits for none again.
    /// It is for a request that reads the state, and then acts on that.
    pub async fn current(&self) -> Result<Self> {
        self.wait_for_backlog(self.patience()).await?;
        Ok(Self { request: Request { seen: None, has_waited: true }, ..self.clone() })
    }

    /// [`Self::current`] for a request that others could serve too.
    pub async fn soon_current(&self) -> Result<()> {
        self.wait_for_backlog(WAIT_OF_A_PEER).await
    }

    fn patience(&self) -> Duration {
        self.cache.caches.backlog_wait.get().map_or(SHORTEST_WAIT, |&it| it.max(SHORTEST_WAIT))
    }

    async fn wait_for_backlog(&self, patience: Duration) -> Result<()> {
        self.caught_up().await;
        let wait = async {
            if self.behind.unheard.load(Ordering::SeqCst) > 0 {
                self.writer.call_favoured(self.behind.clone().handing_over()).await?;
            }
            let came = Instant::now();
            self.until(|status| !status.backlog.holds_up(came)).await;
            Ok(())
        };
        timeout(patience, wait).await.unwrap_or(Err(Error::Behind))
    }

    /// Every event that we sign or let in passes this. If `draft` [needs the present](View::needs_the_present), it
    /// waits for the backlog, and is refused if it would overwrite what has come meanwhile.
    /// The handle that it gives does not wait again.
    pub async fn ready_for(&self, draft: &Draft) -> Result<Self> {
        if draft.slot().is_none() {
            self.caught_up().await;
            return Ok(self.clone());
        }
        let is_ours = draft.sender.server_name() == self.status.borrow().us;
        let (mut room, edit) = (self.before_a_wait(), Edit::of(draft).filter(|_| is_ours));
        let may_wait = !self.request.has_waited && self.may_be_behind();
        let mut is_on_disk = false;
        if let Some((edit, seen)) = edit.as_ref().zip(room.request.seen) {
            let earlier = self.seen_by_earlier(edit).await?;
            if earlier.is_none() && may_wait {
                self.begin_edit(edit.clone(), seen).await?;
            }
            (room.request.seen, is_on_disk) =
                (earlier.or(Some(seen)), earlier.is_some() || may_wait);
        }
        self.caught_up().await;
        if !may_wait && !is_on_disk && self.request.seen.is_none() {
            return Ok(self.clone());
        }
        // A room that has lost events signs nothing yet, and its caller comes again.
        if self.status.borrow().catching_up.is_some() {
            return Ok(room);
        }
        let asked = draft.clone();
        let needs_the_present = self.read(move |view| view.needs_the_present(&asked)).await?;
        if needs_the_present && self.status.borrow().is_held(&draft.sender) {
            return Err(Error::Restricted);
        } else if needs_the_present && !mem::replace(&mut room.request.has_waited, true) {
            self.wait_for_backlog(if is_ours { self.patience() } else { WAIT_OF_A_PEER }).await?;
        }
        if let Some(edit) = edit.as_ref().filter(|_| is_on_disk) {
            self.finish_edit(edit).await?;
        }
        if let Some(seen) = room.request.seen.filter(|_| needs_the_present && edit.is_some())
            && let asked = draft.clone()
            && self.read(move |view: &View| view.would_overwrite_news(&asked, seen)).await?
        {
            return Err(Error::Outdated);
        }
        Ok(room)
    }
}

impl Behind {
    fn hand_over(&self, engine: &mut Engine) -> Result<()> {
        let sightings = mem::take(&mut *self.sightings.lock());
        engine.unapplied().take_in(sightings)
    }

    fn handing_over(self: Arc<Self>) -> impl FnOnce(&mut Engine) -> Result<()> {
        move |engine| self.hand_over(engine)
    }
}

fn hashes(ids: &[OwnedEventId]) -> Vec<EventHash> {
    ids.iter().filter_map(|id| EventHash::of(id)).collect()
}
