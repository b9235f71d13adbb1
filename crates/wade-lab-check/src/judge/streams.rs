//! One pass over the syncs and deliveries, which are too many to keep.

use std::collections::BTreeMap;

use super::{
    case::Case,
    converge,
    findings::Findings,
    order::{Senders, Timeline},
    partial::Flags,
    sightings::Sightings,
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
    pub(super) view: View,
    timeline: Timeline,
    /// When it was last answered, if it is following the room: it passed a token, and was not refused.
    pub(super) following: Option<Time>,
}

impl Stream<'_> {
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
            let (flags, view, timeline, following) = Default::default();
            (client.id, Stream { client, flags, view, timeline, following })
        })
        .collect();
    for record in case.history.bulk()? {
        match record? {
            Record::Delivery(it) => {
                sightings.add(&it.to, it.at, it.events.iter().filter_map(|&id| graph.find(id)));
            }
            Record::Synced(sync) => {
                let stream = streams.get_mut(&sync.client);
                let stream =
                    stream.ok_or_else(|| Error::Malformed(format!("no {:?}", sync.client)))?;
                stream.take(case, &senders, &sync, findings)?;
                let Some(update) = &sync.room else { continue };
                let shown = || update.timeline.iter().filter_map(|&id| graph.find(id));
                sightings.add(&stream.client.server, sync.at, shown());
                if update.limited {
                    let newest = shown().map(|ix| case.oracle.place(ix)).max().unwrap_or(0);
                    sightings.add_gap(&stream.client.server, sync.at, newest);
                }
            }
            _ => {}
        }
    }
    sightings.finish(case.oracle);
    Ok((streams.into_values().collect(), sightings))
}
