//! Keeping the index up with the logs.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use ruma::OwnedRoomId;
use tokio::{sync::Mutex, time};
use wade_graph::Glance;
use wade_rooms::{Display, Error, LogIndex, Result, Room, Rooms, View};
use wade_store::{
    Batch, Store,
    change_index::{Kind, Subject},
    log_index::RelationRow,
};

use crate::{
    block::{self, Block, Source},
    mentions::Names,
    relations::Relation,
    sieve,
};

/// The pause between passes, so that one commit covers all that a busy room has had meanwhile.
const PAUSE: Duration = Duration::from_millis(500);

/// How long a request waits for the index, which only takes this long if it is far behind.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// Blocks that are indexed in one commit. Then the other rooms have their turn.
const BLOCKS_PER_STEP: usize = 16;

/// The stretch of each participation that has been indexed. It is saved only along with something
/// else, so ordinary chat costs one commit for each block.
type Progress = BTreeMap<u32, Range<LogIndex>>;

/// It is `None` until it has been read from the store, and is locked for a whole step.
type SharedProgress = Arc<Mutex<Option<Progress>>>;

/// Cheap to clone.
#[derive(Clone)]
pub struct Indexer {
    store: Store,
    progress: Arc<parking_lot::Mutex<HashMap<OwnedRoomId, (SharedProgress, Names)>>>,
}

impl Indexer {
    /// One that works only when it is asked to.
    pub fn new(store: Store) -> Self {
        Self { store, progress: Arc::default() }
    }

    /// One that follows every room in the background.
    pub fn start(store: Store, rooms: Rooms) -> Self {
        let indexer = Self::new(store);
        wade_tasks::spawn_service("indexing", indexer.clone().follow(rooms));
        indexer
    }

    /// Waits a short while for the index to cover all that the room has now, so that a user finds
    /// what they have just sent. If it cannot, as on a full disk, the request does with less.
    pub async fn catch_up(&self, room: &Room) {
        time::timeout(CATCH_UP_TIMEOUT, self.finish(room)).await.ok();
    }

    /// For a request that the index alone answers. On a full disk reading must go on, with what there is.
    pub async fn require_complete(&self, room: &Room) -> Result<()> {
        match self.finish(room).await {
            Err(Error::Store(wade_store::Error::Full)) => Ok(()),
            // The request is not to blame.
            Err(Error::Store(wade_store::Error::Refused(why))) => {
                Err(wade_store::Error::Failed(why).into())
            }
            outcome => outcome,
        }
    }

    /// Indexes all of a room, however long that takes.
    pub async fn finish(&self, room: &Room) -> Result<()> {
        while self.step(room).await? {}
        Ok(())
    }

    async fn follow(self, rooms: Rooms) {
        let all = || rooms.all().into_iter().map(|room| room.id().to_owned());
        let (changes, mut due) = (self.store.changes(), BTreeSet::new());
        let mut cursor = changes.head();
        // A start must not read the last block of every room. That waits for an event or a reader.
        for room in rooms.all() {
            if room.read(block::lacks_a_whole_block).await.unwrap_or(true) {
                due.insert(room.id().to_owned());
            }
        }
        loop {
            for room in std::mem::take(&mut due).iter().filter_map(|id| rooms.get(id)) {
                match self.step(&room).await {
                    Ok(has_more) => due.extend(has_more.then(|| room.id().to_owned())),
                    // The room's next event or reader brings another try.
                    Err(error) => tracing::warn!(room = %room.id(), "cannot index: {error}"),
                }
            }
            if due.is_empty() {
                changes.head_after(cursor).await;
                time::sleep(PAUSE).await;
            }
            match changes.all_changed(std::mem::replace(&mut cursor, changes.head())) {
                None => due.extend(all()),
                Some(changed) => {
                    due.extend(changed.into_iter().filter_map(|change| match change {
                        (Subject::Room(id), kinds) if kinds.has(Kind::Events) => Some(id),
                        _ => None,
                    }))
                }
            }
        }
    }

    /// Says whether there may be more to do.
    async fn step(&self, room: &Room) -> Result<bool> {
        let (shared, names) = self.progress.lock().entry(room.id().to_owned()).or_default().clone();
        let mut saved = shared.lock().await;
        let known = saved.clone();
        let Step { batch, progress, blocks, .. } =
            room.read(|view| Step::take(view, known, names)).await?;
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        *saved = Some(progress);
        Ok(blocks >= BLOCKS_PER_STEP)
    }
}

/// One commit's worth of indexing.
struct Step {
    batch: Batch,
    progress: Progress,
    names: Names,
    /// How many blocks it has read.
    blocks: usize,
}

impl Step {
    fn take(view: &View, progress: Option<Progress>, names: Names) -> Result<Self> {
        let progress =
            progress.map_or_else(|| view.store().indexed_stretches(view.number()), Ok)?;
        let mut step = Self { batch: Batch::default(), progress, names, blocks: 0 };
        for stretch in view.stretches()? {
            step.extend(view, stretch)?;
        }
        step.revisit_changed_events(view)?;
        if !step.batch.is_empty() {
            step.progress.values().for_each(|it| step.batch.set_indexed_stretch(view.number(), it));
        }
        Ok(step)
    }

    /// Indexes the new rows at both ends of a stretch, a block at a time.
    fn extend(&mut self, view: &View, stretch: Range<LogIndex>) -> Result<()> {
        let participation = stretch.start.participation();
        while self.blocks < BLOCKS_PER_STEP {
            let done =
                self.progress.entry(participation).or_insert(block::nothing_of(participation));
            // The rows that expired before they were indexed need not be.
            done.end = done.end.max(stretch.start);
            let new = if done.end < stretch.end {
                done.end..Block::of(done.end).places().end.min(stretch.end)
            } else if stretch.start < done.start {
                Block::of(done.start.previous()).places().start.max(stretch.start)..done.start
            } else {
                break;
            };
            *done = done.start.min(new.start)..done.end.max(new.end);
            self.index(view, new, Source::CacheOrStore)?;
        }
        Ok(())
    }

    fn revisit_changed_events(&mut self, view: &View) -> Result<()> {
        let room = view.number();
        for (hash, position) in view.store().changed_events(room, BLOCKS_PER_STEP as u64)? {
            let meta =
                view.find(&hash.event_id())?.map(|event| view.meta(event.index)).transpose()?;
            let places = meta.into_iter().flat_map(|meta| [meta.shown_early, meta.log_index]);
            for place in places.flatten() {
                self.index(view, place..place.next(), Source::Store)?;
            }
            self.batch.remove_changed_event(room, hash, position);
            self.blocks += 1;
        }
        Ok(())
    }

    /// Records the relations at `places`, which lie in one block, and summarizes that if it is whole.
    fn index(&mut self, view: &View, places: Range<LogIndex>, source: Source) -> Result<()> {
        let (block, done) =
            (Block::of(places.start), self.progress.get(&places.start.participation()));
        let is_whole = done.is_some_and(|done| block.is_within(done));
        let rows =
            block::read(view, if is_whole { block.places() } else { places.clone() }, source)?;
        self.blocks += 1;

        for (row, event) in rows.iter().filter(|(row, _)| places.contains(&row.log_index)) {
            let Some(Relation { rel_type, parent, .. }) = Relation::of(event) else { continue };
            let row = RelationRow {
                parent,
                log_index: row.log_index,
                child: event.hash(),
                sender: event.sender().to_string(),
                was_hidden: row.display == Display::Hidden,
            };
            self.batch.set_relation(view.number(), &rel_type, &row);
        }
        if is_whole {
            let events = Vec::from_iter(rows.iter().map(|(_, event)| Glance::of(event)));
            self.batch.set_block_summary(view.number(), block.summary_of(&events));
            self.batch.set_block_kinds(view.number(), block.0, sieve::filter_of(&events));
            self.names.file(view, &rows, &mut self.batch)?;
        }
        Ok(())
    }
}
