//! The quick way for the events of a resync that are as nearly all are (journal/fewer-lists.md).
//!
//! An event is usual if it is whole, a key at hand proves it, and its auth events are held. It is authorized and
//! packed on the thread that has parsed it. This decides nothing: all others are left to [`LargeAnswers::load`].

use std::{collections::HashSet, fs::File, sync::Arc};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use wade_graph::{Body, EventHash, PackedPdu, Unverified};
use wade_keys::{WayIn, verify::Verifier};
use wade_rooms::{AllowedStandpoints, MemberBatch, Precheck, Prechecked, Room, View};
use wade_tasks::{joined, spawn};

use super::{BATCH, BATCHES_AHEAD, LargeAnswers, Place, Progress, Spooled, read_event};
use crate::failure::Result;

/// So many parsed events stay in a core's own cache until they are dropped.
const PARSED_AT_ONCE: usize = 32;

/// What the batches of one pass share. Cheap to clone.
#[derive(Clone)]
struct Pass {
    room: Room,
    file: Arc<File>,
    way: WayIn,
    verifier: Verifier,
    standpoints: AllowedStandpoints,
    /// The events that are held, or about to be.
    expected: Arc<Mutex<HashSet<EventHash>>>,
}

#[derive(Default)]
struct Batch {
    checked: Vec<Prechecked>,
    /// Those and the events that are held already, each with its offset.
    taken: Vec<(EventHash, u64)>,
}

impl LargeAnswers {
    /// Stores the usual events of `answer`, and leaves them out of its index.
    pub(crate) async fn load_usual(
        &self,
        room: &Room,
        answer: &mut Spooled,
        way: &WayIn,
    ) -> Result<()> {
        let Spooled { file, index } = answer;
        // A few events are not worth a further pass.
        if index.count() <= BATCH || !room.status().state.is_partial() {
            return Ok(());
        }
        let (mut progress, mut held) =
            (Progress::new(&self.reports, room.id(), index.count()), Vec::new());
        self.verifier.find_keys(way, index.keys()).await;
        progress.has_keys();
        let note = |some: Vec<_>| {
            progress.advance(some.len());
            held.extend(some);
        };
        self.store_usual(room, file, &index.places, way, note).await?;
        index.leave_out(held);
        Ok(())
    }

    /// Stores the usual events at `places`, for as long as the state of `room` is partial. After that each must be
    /// charged to its server. Tells the offsets of those that are `held` now, a batch at a time.
    pub(super) async fn store_usual(
        &self,
        room: &Room,
        file: &Arc<File>,
        places: &[Place],
        way: &WayIn,
        mut held: impl FnMut(Vec<u64>),
    ) -> Result<()> {
        let (verifier, (standpoints, expected)) = (self.verifier.clone(), Default::default());
        let pass = Pass {
            room: room.clone(),
            file: file.clone(),
            way: way.clone(),
            verifier,
            standpoints,
            expected,
        };
        let check = |first: usize| {
            let places = places[first..places.len().min(first + BATCH)].to_vec();
            let (pass, verifier) = (pass.clone(), self.verifier.clone());
            joined(spawn(
                async move { verifier.run_in_background(move || pass.check(&places)).await },
            ))
        };
        let firsts = (0..places.len()).step_by(BATCH);
        let mut batches = stream::iter(firsts).map(check).buffered(BATCHES_AHEAD);
        while room.watch().borrow().state.is_partial()
            && let Some(batch) = batches.next().await
        {
            let Batch { checked, mut taken } = batch?;
            room.check_space_to_fetch()?;
            for early in room.store_listed(checked, Vec::new(), MemberBatch::default()).await?.0 {
                taken.retain(|&(hash, _)| hash != early.hash());
            }
            held(taken.into_iter().map(|(_, offset)| offset).collect());
        }
        Ok(())
    }
}

impl Pass {
    /// This blocks.
    fn check(&self, places: &[Place]) -> Result<Batch> {
        let view = self.room.view();
        let (mut precheck, mut batch) = (Precheck::new(&view, &self.standpoints), Batch::default());
        for places in places.chunks(PARSED_AT_ONCE) {
            let (mut offsets, mut new) = (Vec::new(), Vec::new());
            for &place in places {
                let Some((_, event)) = read_event(&self.room, &self.file, place)? else { continue };
                if view.has_intact(event.id())? {
                    batch.taken.push((event.claimed().hash(), place.offset));
                } else if self.has_auth_events(&view, &event)? {
                    self.expected.lock().insert(event.claimed().hash());
                    offsets.push(place.offset);
                    new.push(event);
                }
            }
            for (offset, outcome) in offsets.into_iter().zip(self.verifier.check(&self.way, new)) {
                let Ok(event) = outcome else { continue };
                if event.is_proven() && event.body() == Body::Intact {
                    batch.taken.push((event.hash(), offset));
                    let packed = PackedPdu::of(&event);
                    batch.checked.push(precheck.of(event, Some(packed))?);
                }
            }
        }
        Ok(batch)
    }

    fn has_auth_events(&self, view: &View, event: &Unverified) -> Result<bool> {
        for cited in event.claimed().auth_events().iter().filter_map(|id| EventHash::of(id)) {
            if !self.expected.lock().contains(&cited) {
                if !view.has(cited)? {
                    return Ok(false);
                }
                self.expected.lock().insert(cited);
            }
        }
        Ok(true)
    }
}
