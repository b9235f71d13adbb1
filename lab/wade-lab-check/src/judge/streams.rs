//! One pass over the syncs and deliveries, which are too many to keep. Clients are judged side by side.

use std::{collections::BTreeMap, mem};

use rayon::prelude::*;

use super::{
    case::Case,
    converge,
    findings::Findings,
    interim::InterimSpans,
    order::{Senders, Timeline},
    partial::Flags,
    sightings::{Seen, Sightings},
    view::View,
};
use crate::{
    Error,
    history::{Client, Failure, Record, Synced, Time},
};

/// All that is remembered of one client.
pub(crate) struct Stream<'h> {
    pub client: &'h Client,
    pub flags: Flags,
    pub(super) interim: InterimSpans,
    pub(super) view: View,
    timeline: Timeline,
    seen: Seen,
    /// Those of the batch at hand.
    unjudged: Vec<Synced>,
    /// When it was last answered, if it is following the room: it passed a token, and was not refused.
    pub(super) following: Option<Time>,
}

impl Stream<'_> {
    fn catch_up(&mut self, case: &Case, senders: &Senders) -> Result<Findings, Error> {
        let (oracle, mut findings) = (case.oracle, Findings::default());
        for sync in mem::take(&mut self.unjudged) {
            self.take(case, senders, &sync, &mut findings)?;
            let Some(update) = &sync.room else { continue };
            let shown = || update.timeline.iter().filter_map(|&id| oracle.graph.find(id));
            self.seen.add(sync.at, shown());
            if update.limited {
                self.seen.add_gap(sync.at, shown().map(|ix| oracle.place(ix)).max().unwrap_or(0));
            }
        }
        Ok(findings)
    }

    fn take(
        &mut self,
        case: &Case,
        senders: &Senders,
        sync: &Synced,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        self.timeline.take(case, senders, self.client, sync, findings);
        if let Some(failure) = &sync.failure {
            if matches!(failure, Failure::Refused { status: 400, .. }) {
                self.following = None;
            }
            return Ok(());
        }
        if sync.since.is_none() {
            self.view = View::default();
            self.flags.restart();
        }
        if sync.since.is_some() || self.following.is_some() {
            self.following = Some(sync.at);
        }
        match &sync.room {
            None => {}
            Some(update) if update.left => {
                self.view = View::default();
                self.flags.restart();
            }
            Some(update) => {
                self.interim.take(sync.at, update.interim);
                self.view.apply(case.history, case.oracle, sync.at, update)?;
                self.flags.take(case, self.client, sync.at, update, &self.view, findings);
                converge::judge_update(
                    case,
                    self.client,
                    sync.at,
                    update,
                    &mut self.view,
                    findings,
                );
            }
        }
        Ok(())
    }
}

pub(super) fn follow<'h>(
    case: &Case<'h>,
    findings: &mut Findings,
) -> Result<(Vec<Stream<'h>>, Sightings), Error> {
    let graph = &case.oracle.graph;
    let senders = Senders::new(case.oracle);
    let mut sightings = Sightings::default();
    let mut streams: BTreeMap<_, _> = (case.history.clients.iter())
        .map(|client| {
            let (flags, interim, view, timeline, seen, unjudged, following) = Default::default();
            (
                client.id,
                Stream { client, flags, interim, view, timeline, seen, unjudged, following },
            )
        })
        .collect();
    case.history.sightings(|batch| {
        for record in batch {
            match record {
                Record::Delivery(it) => {
                    let events = it.events.iter().filter_map(|&id| graph.find(id));
                    sightings.of(it.to).add(it.at, events);
                }
                Record::Synced(sync) => {
                    let stream = streams.get_mut(&sync.client);
                    let stream =
                        stream.ok_or_else(|| Error::Malformed(format!("no {:?}", sync.client)))?;
                    stream.unjudged.push(sync);
                }
                _ => {}
            }
        }
        let each = streams.par_iter_mut().map(|(_, stream)| stream.catch_up(case, &senders));
        each.collect::<Result<Vec<_>, _>>()?.into_iter().for_each(|found| findings.absorb(found));
        Ok(())
    })?;
    for stream in streams.values_mut() {
        sightings.absorb(stream.client.server.clone(), mem::take(&mut stream.seen));
    }
    sightings.finish(case.oracle);
    Ok((streams.into_values().collect(), sightings))
}
