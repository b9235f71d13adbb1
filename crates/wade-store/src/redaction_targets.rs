//! Which events no redaction names. Every event that leaves the server is looked up, and nearly
//! none is redacted, so this spares nearly all of those queries.

use std::{
    collections::HashSet,
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::RwLock;
use wade_graph::EventHash;

use crate::{Database, Result, value::Row};

/// With 50,000 redactions, one query in ten is still made for nothing.
const WORDS: usize = 8192;

pub(crate) struct Targets {
    /// One for each target, which many share. It is set before the redaction is written.
    bits: Box<[AtomicU64]>,
    /// Those whose redactions were lost with a disk. One that has been made again stays until the process ends.
    owed: RwLock<HashSet<EventHash>>,
}

impl Targets {
    pub(crate) fn load(database: &dyn Database) -> Result<Self> {
        let targets =
            Self { bits: (0..WORDS).map(|_| AtomicU64::new(0)).collect(), owed: RwLock::default() };
        for row in database.query("SELECT target FROM owed_redactions", &[])? {
            let (id,): (String,) = Row::read(row)?;
            EventHash::parse(&id).into_iter().for_each(|it| targets.add_owed(it));
        }
        let sql = "SELECT target FROM redactions WHERE target > ?1 ORDER BY target LIMIT 4096";
        let mut after = Some(Vec::<u8>::new());
        while let Some(last) = after.take() {
            for row in database.query(sql, &[last.into()])? {
                let (target,): (EventHash,) = Row::read(row)?;
                targets.add(target);
                after = Some(target.0.into());
            }
        }
        Ok(targets)
    }

    pub(crate) fn add(&self, target: EventHash) {
        let (word, bit) = self.place_of(target);
        word.fetch_or(bit, Ordering::Release);
    }

    pub(crate) fn add_owed(&self, target: EventHash) {
        self.owed.write().insert(target);
        self.add(target);
    }

    pub(crate) fn is_owed(&self, event: EventHash) -> bool {
        self.may_include(event) && self.owed.read().contains(&event)
    }

    pub(crate) fn may_include(&self, event: EventHash) -> bool {
        let (word, bit) = self.place_of(event);
        word.load(Ordering::Acquire) & bit != 0
    }

    fn place_of(&self, EventHash([a, b, c, ..]): EventHash) -> (&AtomicU64, u64) {
        (&self.bits[usize::from(u16::from_le_bytes([a, b])) % WORDS], 1 << (c % 64))
    }
}
