//! The task that applies the policy.

use std::{collections::HashMap, time::Duration};

use ruma::OwnedUserId;
use tokio::time::{self, Instant};
use wade_appservices::Appservices;
use wade_delivery::outbound::Delivery;
use wade_limits::media::FILE_OVERHEAD;
use wade_media::Media;
use wade_rooms::{LogIndex, Result, Rooms, View};
use wade_store::{Store, StreamPosition};

use crate::{
    Budget, Policy,
    budget::{self, Holding},
    clock::{Clock, Cutoff},
    sweeper::Sweeper,
};

/// Between hiding rows and removing them, so that a request which has just found one can still read it.
const GRACE: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_hours(1);
/// Measuring the rooms reads much of the database. This many times as long passes before the next.
const REST_PER_MEASURING: u32 = 20;

pub struct Parts {
    pub store: Store,
    pub rooms: Rooms,
    pub media: Media,
    pub delivery: Delivery,
    /// Their feeds must have been started.
    pub appservices: Appservices,
}

pub async fn start(
    policy: Policy,
    Parts { store, rooms, media, delivery, appservices }: Parts,
) -> Result<Clock> {
    if policy.budget.is_some() && media.settings().total_quota_bytes.is_none() {
        tracing::warn!("without `media.total_quota_mib`, uploads come on top of the disk budget");
    }
    let sweeper = Sweeper::new(delivery);
    let (noted, warned, measure_after) = (None, None, Instant::now());
    let clock = Clock::resume(store.clone()).await?;
    let service = Service {
        policy,
        clock: clock.clone(),
        store,
        rooms,
        media,
        appservices,
        sweeper,
        noted,
        warned,
        measure_after,
    };
    wade_tasks::spawn_service("retention", service.run());
    Ok(clock)
}

struct Service {
    policy: Policy,
    clock: Clock,
    store: Store,
    rooms: Rooms,
    media: Media,
    appservices: Appservices,
    sweeper: Sweeper,
    /// The position of the last note of the time.
    noted: Option<StreamPosition>,
    /// When the operator was last told that the budget cannot be met.
    warned: Option<Instant>,
    measure_after: Instant,
}

impl Service {
    async fn run(mut self) {
        // Its capacity may have been lowered since the last start.
        if let Err(error) = self.media.shrink_cache(0).await {
            tracing::warn!("the cache of media stays as it is for now: {error}");
        }
        let mut next_step = Instant::now();
        loop {
            time::sleep(self.policy.pause()).await;
            if Instant::now() >= next_step {
                next_step = Instant::now() + self.policy.step();
                if let Err(error) = self.apply_ages().await {
                    tracing::warn!("what is due to expire stays for now: {error}");
                }
            }
            if let Some(budget) = self.policy.budget
                && let Err(error) = self.keep_within(budget).await
            {
                tracing::warn!("cannot make room within the disk budget: {error}");
            }
        }
    }

    async fn apply_ages(&mut self) -> Result<()> {
        self.clock.note_time(&mut self.noted).await?;
        if let Some(age) = self.policy.remote_media_for
            && let Some(cutoff) = self.clock.cutoff(age).await?
            && let Err(error) = self.media.expire_unused_since(cutoff.time.get().into()).await
        {
            tracing::warn!("old files stay for now: {error}");
        }
        if let Some(age) = self.policy.messages_for {
            self.expire_messages(age).await?;
        }
        if self.erase_redacted().await? | self.sweep().await | self.store.has_more_to_reclaim() {
            self.store.read(Store::reclaim).await?;
            if self.store.has_more_to_reclaim() {
                tracing::debug!("a reader keeps erased content on the disk for now");
            }
        }
        Ok(())
    }

    async fn expire_messages(&self, age: Duration) -> Result<()> {
        let Some(cutoff) = self.clock.cutoff(age).await? else { return Ok(()) };
        let mut has_moved = false;
        for room in self.rooms.all() {
            let row = room.read(move |view| cutoff.row_in(view)).await?;
            if row > room.status().horizon.shown_from {
                room.expire_before(row, cutoff.time).await?;
                has_moved = true;
            }
        }
        if has_moved {
            time::sleep(GRACE).await;
        }
        Ok(())
    }

    /// Says whether anything may have been erased.
    async fn erase_redacted(&self) -> Result<bool> {
        let cutoff = self.clock.cutoff(self.policy.redacted_for).await?;
        let Some(Cutoff { position, .. }) = cutoff else { return Ok(false) };
        let due = self.store.read(move |store| store.rooms_with_erasures(position)).await?;
        // First, since nothing is due any more once the rooms have erased it.
        if !due.is_empty() {
            self.appservices.redact_backlogs().await?;
        }
        for room in due.iter().filter_map(|&number| self.rooms.numbered(number)) {
            room.erase_redacted(position).await?;
        }
        Ok(!due.is_empty())
    }

    /// Says whether anything may have been removed. One room's failure does not keep the others waiting.
    async fn sweep(&mut self) -> bool {
        let mut has_swept = false;
        for room in self.rooms.all() {
            has_swept |= self.sweeper.sweep(&room).await.unwrap_or_else(|error| {
                tracing::warn!(room = %room.id(), "expired events stay on the disk for now: {error}");
                false
            });
        }
        has_swept
    }

    async fn keep_within(&mut self, budget: Budget) -> Result<()> {
        let (for_rooms, (database, all)) = (budget.for_rooms(), self.bytes_used().await?);
        if budget.is_short(all) {
            // What can be fetched again goes first.
            self.media.shrink_cache(budget.excess(all)).await?;
        }
        // A purged room's space is about to be free.
        if self.store.read(Store::is_erasing_rooms).await? {
            return Ok(());
        }
        let began = Instant::now();
        let mut are_rooms_short = false;
        if for_rooms.is_short(database) && began >= self.measure_after {
            let before = self.bytes_of_rooms().await?;
            let (mut used, mut measured) = (before, began);
            while for_rooms.is_short(before)
                && for_rooms.excess(used) > 0
                && self.give_up_rows(for_rooms, used).await?
            {
                self.store.read(Store::reclaim).await?;
                measured = Instant::now();
                used = self.bytes_of_rooms().await?;
            }
            self.measure_after = Instant::now() + measured.elapsed() * REST_PER_MEASURING;
            are_rooms_short = for_rooms.is_short(used);
            if used < before && !are_rooms_short {
                let (used_mib, freed_mib) = (used >> 20, (before - used) >> 20);
                tracing::info!(
                    used_mib,
                    freed_mib,
                    "old messages have expired for the disk budget"
                );
            }
        }
        if self.warned.is_none_or(|at| at.elapsed() > WARN_EVERY)
            && (are_rooms_short || budget.is_exceeded(all))
            && let (_, all) = self.bytes_used().await?
            && (are_rooms_short || budget.is_exceeded(all))
        {
            self.warned = Some(Instant::now());
            let used_mib = all >> 20;
            tracing::warn!(used_mib, "the disk budget is short, and no more messages may expire");
        }
        Ok(())
    }

    /// Says whether any room could.
    async fn give_up_rows(&mut self, budget: Budget, used: u64) -> Result<bool> {
        // A long series of these must not leave the messages that come meanwhile without a time.
        self.clock.note_time(&mut self.noted).await?;
        let cutoff = self.clock.cutoff(budget.messages_at_least).await?;
        let Some(cutoff) = cutoff else { return Ok(false) };
        let [mut joined, mut gone] = <[HashMap<_, Vec<_>>; 2]>::default();
        for (user, room, is_joined) in self.store.read(Store::all_ever_joined).await? {
            let users = if is_joined { &mut joined } else { &mut gone };
            users.entry(room).or_default().push(user);
        }
        let (rooms, mut holdings) = (self.rooms.all(), Vec::new());
        for room in &rooms {
            let is_left = !joined.contains_key(room.id());
            let users = joined.remove(room.id()).or(gone.remove(room.id())).unwrap_or_default();
            holdings.push(room.read(move |view| holding(view, cutoff, users, is_left)).await?);
        }
        let Some((chosen, row)) = budget::choose(&holdings, budget.excess(used), used) else {
            return Ok(false);
        };
        rooms[chosen].expire_before(row, cutoff.time).await?;
        time::sleep(GRACE).await;
        self.sweeper.sweep(&rooms[chosen]).await
    }

    /// By the database, and by that and the media together.
    async fn bytes_used(&self) -> Result<(u64, u64)> {
        let measure = |store: &Store| {
            let (database, media) = (store.bytes_in_use()?, store.media_usage()?);
            Ok((database, database + media.bytes + media.files * FILE_OVERHEAD))
        };
        self.store.read(measure).await
    }

    async fn bytes_of_rooms(&self) -> Result<u64> {
        let measure = |store: &Store| {
            // A queue may grow or empty meanwhile, and must not be taken for history.
            let (before, all) = (store.bytes_beside_history()?, store.bytes_in_use()?);
            Ok(all.saturating_sub(before.max(store.bytes_beside_history()?)))
        };
        self.store.read(measure).await
    }
}

fn holding(view: &View, cutoff: Cutoff, users: Vec<OwnedUserId>, is_left: bool) -> Result<Holding> {
    let may_expire = view.status().is_steady && !view.status().state.is_partial();
    let old_until = if may_expire { cutoff.row_in(view)? } else { LogIndex::MIN };
    let bytes = view.store().bytes_of_room(view.number())?;
    Ok(Holding { bytes, stretches: view.stretches()?, old_until, users, is_left })
}
