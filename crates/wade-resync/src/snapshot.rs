//! A large room's members, cut into chunks that newcomers hand on to each other.
//!
//! The server that is asked for a state, its *state source*, answers with a [`Manifest`]: the subtrees
//! of a recent *snapshot* of the members, and how the state differs from that. It packs and
//! signs each subtree's [`chunk`] once. Whoever fetches a chunk keeps it in [`ChunkFile`] for a while,
//! and is named to the next newcomers as a *seeder*. A seeder can withhold a chunk and do no worse,
//! so the state is the state source's word alone, just as that of `/state_ids` is.

pub(crate) mod chunk;
mod chunk_file;
mod pass;
mod plan;
pub(crate) mod records;
mod seeders;

use std::{
    collections::HashMap,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::time::{self, Instant};
use wade_graph::{Digest, FullState, Identity, VerifyKey};
use wade_keys::threads::Background;
use wade_protocol::manifest::Manifest;
use wade_rooms::{KnownHashes, Room, View};
use wade_tasks::spawn_worker;

pub use self::{
    chunk_file::ChunkFile,
    records::Reader,
    seeders::{Recourse, Seeders, Service},
};
use self::{pass::Pass, plan::Plan};
use crate::failure::Result;

/// In each room. The older ones are for newcomers that are still at work on them.
const MAX_STOCKS: usize = 3;
const KEPT_IDLE: Duration = Duration::from_mins(5);

/// Any member can redact its own name, so that has a new snapshot cut only this often.
const PURGE_EVERY: Duration = Duration::from_mins(2);

/// How long a request may wait for a chunk that we are still fetching ourselves.
const SEEDER_WAIT: Duration = Duration::from_secs(1);
/// Packing gives way for this long after each manifest, whose asker's join and first message are still
/// on their way. On a saturated core it then gets little done.
const PACKING_YIELDS_FOR: Duration = Duration::from_secs(3);

/// On a busy processor each turn begins with a wait, which is as long as one chunk takes.
const PACKED_IN_A_TURN: usize = 8;

/// Those that this server made, and those that it fetched. Cheap to clone.
#[derive(Clone)]
pub struct Snapshots(Arc<Shared>);

struct Shared {
    identity: Arc<Identity>,
    folder: Box<Path>,
    /// With no more members than this, a room is fetched in the standard way in no more time.
    largest_small: u32,
    /// The newest last.
    rooms: Mutex<HashMap<OwnedRoomId, Vec<Snapshot>>>,
    /// Manifests take one thread, however many newcomers there are, and do not wait for packing.
    desk: Arc<tokio::sync::Mutex<()>>,
    /// Packing takes another.
    workbench: Arc<tokio::sync::Mutex<()>>,
    packer: Background,
}

#[derive(Clone)]
struct Snapshot {
    chunk_file: Arc<ChunkFile>,
    /// If we are its state source.
    plan: Option<Arc<Plan>>,
    /// If we are a seeder, the key of its state source.
    source: Option<VerifyKey>,
}

/// What a server is given that asks for a manifest.
pub enum Offer {
    Manifest(Manifest),
    /// The room is small, the state is far from its present one, or the asker was removed and may have no chunk.
    List,
    /// Its users left during the resync. The whole state would fill its link, for nobody's sake.
    Nothing,
}

impl Snapshots {
    /// Chunks are kept in `folder`, in files without a name.
    pub fn new(identity: Arc<Identity>, folder: &Path, largest_small: u32) -> Self {
        let (rooms, desk, workbench) = Default::default();
        let packer = Background::new(1, PACKING_YIELDS_FOR);
        Self(Arc::new(Shared {
            identity,
            folder: folder.into(),
            largest_small,
            rooms,
            desk,
            workbench,
            packer,
        }))
    }

    /// Whether `state` is too large to be passed on in any other way between Wade servers.
    fn is_large(&self, view: &View, state: FullState) -> Result<bool> {
        Ok(state.member_counts(view)?.entries > self.0.largest_small
            || view.has_much_other_state(state.state())?)
    }

    /// It is all decided in one view, since the asker's users may leave or come back at any moment.
    pub async fn offer(
        &self,
        room: &Room,
        state: FullState,
        asker: OwnedServerName,
    ) -> Result<Offer> {
        self.0.packer.yield_anew();
        let turn = self.0.desk.clone().lock_owned().await;
        let (this, of) = (self.clone(), room.clone());
        room.read(move |view| {
            let _turn = turn;
            if !this.is_large(view, state)? {
                return Ok(Offer::List);
            } else if view.has_left_by_itself(&asker)? {
                return Ok(Offer::Nothing);
            } else if !view.is_open_to(&asker)? {
                return Ok(Offer::List);
            }
            let plan = this.present_plan(&of, view)?;
            let manifest = plan.manifest(view, of.id(), state, asker, &this.0.identity)?;
            Ok(manifest.map_or(Offer::List, Offer::Manifest))
        })
        .await
    }

    /// No asker can make us cut many snapshots.
    fn present_plan(&self, room: &Room, view: &View) -> Result<Arc<Plan>> {
        let present = view.status().state.full().ok_or(wade_rooms::Error::PartialState)?;
        let mut kept_until = Instant::now();
        if let Some(plan) =
            self.find(room.id(), |newest| newest.plan.is_some()).and_then(|c| c.plan)
            && plan.is_near(view, present)?
        {
            if Instant::now() < plan.kept_until || !plan.is_tainted(view)? {
                return Ok(plan);
            }
            kept_until += PURGE_EVERY;
        }
        let plan = Arc::new(Plan::cut(view, present, kept_until)?);
        let chunk_file = Arc::downgrade(&self.add(room.id(), plan.id, Some(plan.clone()), None)?);
        spawn_worker(
            "snapshot packing",
            self.clone().pack_all(room.clone(), chunk_file, plan.clone()),
        );
        Ok(plan)
    }

    /// Keeps ahead of the newcomers, whose link would otherwise wait for each chunk. One that fails here is
    /// tried again when it is asked for.
    async fn pack_all(self, room: Room, chunk_file: Weak<ChunkFile>, plan: Arc<Plan>) {
        for some in plan.chunks().chunks(PACKED_IN_A_TURN) {
            let Some(chunk_file) = chunk_file.upgrade() else { break };
            if self.pack(&room, &chunk_file, plan.clone(), some.to_vec()).await.is_err() {
                break;
            }
        }
        let _turn = self.0.workbench.lock().await;
        *plan.hashes.lock() = KnownHashes::default();
    }

    /// Where to put the chunks of another server's snapshot. It blocks.
    pub(crate) fn stock_for(
        &self,
        room: &RoomId,
        id: u32,
        source: VerifyKey,
    ) -> Result<Arc<ChunkFile>> {
        self.add(room, id, None, Some(source))
    }

    /// Whether the state source of a snapshot that we seed has given `pass` to `holder`.
    pub fn honours(&self, room: &RoomId, snapshot: u32, holder: &ServerName, pass: &str) -> bool {
        let source = self.find(room, |c| c.chunk_file.id == snapshot).and_then(|c| c.source);
        source.is_some_and(|source| Pass { room, snapshot, holder }.is_signed_by(&source, pass))
    }

    /// Sealed, and packed now if it is ours and its turn has not yet come.
    pub async fn chunk(&self, room: &Room, id: u32, digest: Digest) -> Result<Option<Vec<u8>>> {
        let Some(Snapshot { chunk_file, plan, .. }) =
            self.find(room.id(), |c| c.chunk_file.id == id)
        else {
            return Ok(None);
        };
        match plan {
            Some(plan) if !chunk_file.has(digest) => {
                self.pack(room, &chunk_file, plan, vec![digest]).await?
            }
            _ => time::timeout(SEEDER_WAIT, chunk_file.awaits(digest)).await.unwrap_or_default(),
        }
        room.read(move |_| Ok(chunk_file.get(digest)?)).await
    }

    async fn pack(
        &self,
        room: &Room,
        chunk_file: &Arc<ChunkFile>,
        plan: Arc<Plan>,
        mut digests: Vec<Digest>,
    ) -> Result<()> {
        let turn = self.0.workbench.clone().lock_owned().await;
        digests.retain(|&digest| !chunk_file.has(digest));
        if digests.is_empty() {
            return Ok(());
        }
        let (identity, chunk_file, id) =
            (self.0.identity.clone(), chunk_file.clone(), room.id().to_owned());
        let view = room.view();
        let pack = move || {
            let _turn = turn;
            for digest in digests {
                let Some(events) = plan.events_of(&view, digest)? else { continue };
                let name = chunk::Name { room: &id, snapshot: plan.id, digest };
                chunk_file.put(digest, &chunk::seal(name, &events, &identity)?)?;
            }
            Ok(())
        };
        self.0.packer.run(pack).await
    }

    fn find(&self, room: &RoomId, is_it: impl Fn(&Snapshot) -> bool) -> Option<Snapshot> {
        let found = self.0.rooms.lock().get(room)?.iter().rfind(|c| is_it(c)).cloned()?;
        found.chunk_file.touch();
        Some(found)
    }

    fn add(
        &self,
        room: &RoomId,
        id: u32,
        plan: Option<Arc<Plan>>,
        source: Option<VerifyKey>,
    ) -> Result<Arc<ChunkFile>> {
        let chunk_file = Arc::new(ChunkFile::new(id, &self.0.folder)?);
        let mut rooms = self.0.rooms.lock();
        let snapshots = rooms.entry(room.to_owned()).or_default();
        snapshots.drain(..snapshots.len().saturating_sub(MAX_STOCKS - 1));
        snapshots.push(Snapshot { chunk_file: chunk_file.clone(), plan, source });
        spawn_worker(
            "snapshot expiry",
            self.clone().clear_when_idle(room.to_owned(), Arc::downgrade(&chunk_file)),
        );
        Ok(chunk_file)
    }

    async fn clear_when_idle(self, room: OwnedRoomId, chunk_file: Weak<ChunkFile>) {
        while let Some(idle) =
            chunk_file.upgrade().map(|chunk_file| chunk_file.idle()).filter(|&i| i < KEPT_IDLE)
        {
            time::sleep(KEPT_IDLE - idle).await;
        }
        let mut rooms = self.0.rooms.lock();
        if let Some(snapshots) = rooms.get_mut(&room) {
            snapshots.retain(|snapshot| Arc::as_ptr(&snapshot.chunk_file) != chunk_file.as_ptr());
        }
        rooms.retain(|_, snapshots| !snapshots.is_empty());
    }
}
