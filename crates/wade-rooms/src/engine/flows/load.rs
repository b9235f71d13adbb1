//! Loading the engine from disk, and taking up what it had left unfinished.

use std::sync::Arc;

use wade_graph::Identity;

use super::{
    older::{Older, Upgrade},
    send::local::Transactions,
    unapplied::Unapplied,
};
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        base::{Audience, Base, Join, Present, Saved},
        heads::HeadsState,
        history::HistoryState,
        judge::JudgeState,
        outbox::OutboxState,
        timeline::TimelineState,
    },
};

impl Engine {
    /// Picks up where the last commit left off. A room with no commits yet is empty.
    pub(crate) fn load(cache: ReadCache, identity: Arc<Identity>) -> Result<Self> {
        let (join, present) = (Join::load(&cache)?, Present::load(&cache)?);
        let state = join.mode().knowing(present.current.state());
        let audience = Audience::load(&cache, state, &identity.server_name)?;
        let mut engine = Self {
            judge: JudgeState::load(&cache)?,
            heads: HeadsState::default(),
            outbox: OutboxState::load(&cache)?,
            timeline: TimelineState::load(&cache)?,
            history: HistoryState::load(&cache)?,
            transactions: Transactions::default(),
            expired_branches: Saved::load(&cache, "expired branches")?,
            older: Older::load(&cache)?,
            unapplied: Unapplied::load(&cache)?,
            base: Base::load(cache, identity, join, &present, &audience)?,
            present,
            audience,
        };
        engine.resume_resync()?;
        engine.refresh_acl()?;
        engine.timeline().refresh_policy()?;
        Upgrade(&mut engine).convert_records()?;
        engine.judge().check_all_unconfirmed_auth()?;
        engine.told().resume_seeking_holes()?;
        engine.told().resume_asking_for_assumed_states()?;
        Upgrade(&mut engine).resume_seeking_import_holes()?;
        Ok(engine)
    }

    /// Lists a new room among the server's.
    pub(crate) fn register(&mut self) {
        let ReadCache { number, id, version, .. } = &self.base.buffer.cache;
        self.base.buffer.batch.add_room(*number, id, version.get());
        self.older.skip_scans();
    }
}
