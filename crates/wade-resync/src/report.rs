//! How far each resync has come, for the operator. No decision rests on it.

use std::{collections::HashMap, fmt::Display, sync::Arc, time::Instant};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use serde::Serialize;

/// A peer chooses some of the words of a failure.
const MAX_FAILURE_CHARS: usize = 300;

/// The resyncs that are under way. News of any other room is ignored. Clones are the same.
#[derive(Clone, Default)]
pub struct ResyncReports(Arc<Mutex<HashMap<OwnedRoomId, ResyncReport>>>);

#[derive(Clone, Debug)]
pub struct ResyncReport {
    /// In this process.
    pub began: Instant,
    /// The servers that are being asked for a state at this moment.
    pub asking: Vec<OwnedServerName>,
    /// Of the latest download, unless that failed.
    pub download: Option<Download>,
    /// How many chunks each server has given.
    pub chunks_from: HashMap<OwnedServerName, usize>,
    pub last_failure: Option<String>,
}

/// Each piece of a state is fetched, then has its keys found, and then is checked and stored.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Download {
    pub unit: Unit,
    pub total: usize,
    pub fetched: usize,
    pub keyed: usize,
    pub stored: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Unit {
    /// From a Wade server.
    Chunks,
    /// From a plain server, whose answer is fetched whole before any of it is counted.
    Events,
}

/// A server counts as being asked for as long as this lives.
pub(crate) struct Asking<'a> {
    reports: &'a ResyncReports,
    room: &'a RoomId,
    server: &'a ServerName,
}

impl ResyncReports {
    pub fn of(&self, room: &RoomId) -> Option<ResyncReport> {
        self.0.lock().get(room).cloned()
    }

    /// Does nothing if it has begun already.
    pub(crate) fn begin(&self, room: &RoomId) {
        self.0.lock().entry(room.to_owned()).or_insert_with(|| ResyncReport {
            began: Instant::now(),
            asking: Vec::new(),
            download: None,
            chunks_from: HashMap::new(),
            last_failure: None,
        });
    }

    pub(crate) fn end(&self, room: &RoomId) {
        self.0.lock().remove(room);
    }

    pub(crate) fn asking<'a>(&'a self, room: &'a RoomId, server: &'a ServerName) -> Asking<'a> {
        self.update(room, |report| report.asking.push(server.to_owned()));
        Asking { reports: self, room, server }
    }

    pub(crate) fn downloaded(&self, room: &RoomId, download: Download) {
        self.update(room, |report| report.download = Some(download));
    }

    pub(crate) fn chunk_came(&self, room: &RoomId, from: &ServerName) {
        self.update(room, |report| *report.chunks_from.entry(from.to_owned()).or_default() += 1);
    }

    pub(crate) fn failed(&self, room: &RoomId, why: impl Display) {
        self.update(room, |report| {
            report.last_failure = Some(why.to_string().chars().take(MAX_FAILURE_CHARS).collect());
            report.download.take_if(|download| download.stored < download.total);
        });
    }

    fn update(&self, room: &RoomId, change: impl FnOnce(&mut ResyncReport)) {
        self.0.lock().get_mut(room).map(change);
    }
}

impl Download {
    pub(crate) fn of(total: usize, unit: Unit) -> Self {
        Self { unit, total, fetched: 0, keyed: 0, stored: 0 }
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.reports.update(self.room, |ResyncReport { asking, .. }| {
            asking.iter().position(|it| it == self.server).map(|place| asking.remove(place));
        });
    }
}
