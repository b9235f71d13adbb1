//! A resync's progress, its sources, and what it is waiting for.

use std::cmp::Reverse;

use ruma::OwnedServerName;
use serde::Serialize;
use wade_federation::{Download, ResyncReport};

#[derive(Serialize)]
pub(super) struct Resync {
    running_for_s: u64,
    /// Words that follow "Waiting for".
    waiting_for: String,
    download: Option<Download>,
    /// Those that have given most come first.
    sources: Vec<Source>,
    last_failure: Option<String>,
}

#[derive(Serialize)]
struct Source {
    server_name: OwnedServerName,
    chunks: usize,
}

impl Resync {
    pub(super) fn of(report: ResyncReport) -> Self {
        let waiting_for = waiting_for(&report);
        let ResyncReport { began, asking, download, mut chunks_from, last_failure } = report;
        asking.into_iter().for_each(|server| _ = chunks_from.entry(server).or_default());
        let source = |(server_name, chunks)| Source { server_name, chunks };
        let mut sources = Vec::from_iter(chunks_from.into_iter().map(source));
        sources.sort_by_key(|source| (Reverse(source.chunks), source.server_name.clone()));
        let running_for_s = began.elapsed().as_secs();
        Self { running_for_s, waiting_for, download, sources, last_failure }
    }
}

/// During a download, that is the latest step that has anything to do.
fn waiting_for(report: &ResyncReport) -> String {
    let words = match (report.download, report.asking.first()) {
        (Some(it), _) if it.stored < it.keyed => "signatures to be checked and events stored",
        (Some(it), _) if it.keyed < it.fetched => "other servers' signing keys",
        (Some(it), _) if it.fetched < it.total => "more of the state to arrive",
        (Some(_), _) => "the state to be cross-checked, and recent events authorized against it",
        (None, Some(server)) => return format!("{server} to send the state"),
        (None, None) if report.last_failure.is_some() => "the next attempt, after a failure",
        (None, None) => "the events just before our join",
    };
    words.to_owned()
}
