//! Checking the events of one chunk, and having the room hold them.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::future;
use ruma::{OwnedEventId, ServerName};
use wade_graph::{
    EventHash, Listed, OwnMembership, PackedPdu, Subtree, Unverified, Verified, VerifiedMembership,
};
use wade_keys::{
    WayIn,
    verify::{Awaited, Outcome, Refused, usable},
};
use wade_rooms::{AllowedStandpoints, MemberBatch, Precheck, Prechecked};

use super::PeerClient;
use crate::{
    failure::{Failure, Result},
    large_answer::{BATCH, Listing},
    snapshot::{
        ChunkFile, Reader, chunk,
        records::{self, Read},
    },
};

/// So many events stay in a core's own cache until they are dropped, and their signatures share an inversion.
const READ_AT_ONCE: usize = 64;
/// The writer takes as long over one parsed event as over so many that stay packed.
const PACKED_FOR_ONE_PARSED: usize = 4;

/// What the chunks of one manifest are checked with. Cheap to clone.
#[derive(Clone)]
pub(super) struct Loading {
    pub(super) way: WayIn,
    redacted: Arc<BTreeSet<EventHash>>,
    standpoints: AllowedStandpoints,
}

impl Loading {
    pub(super) fn new(way: WayIn, redacted: &BTreeSet<OwnedEventId>) -> Self {
        let redacted = Arc::new(redacted.iter().filter_map(|id| EventHash::of(id)).collect());
        Self { way, redacted, standpoints: AllowedStandpoints::default() }
    }
}

/// An event whose signatures have been looked at.
enum Checked {
    Own(VerifiedMembership),
    Parsed(Outcome, Option<PackedPdu>),
}

/// Some of a chunk's events, ready for the room.
struct Batch {
    checked: Vec<Prechecked>,
    /// Those that the room lacks, and for which no key is at hand.
    keyless: Vec<Unverified>,
    members: Vec<Listed>,
    rest: Reader,
}

impl PeerClient {
    /// Gives the members that the room could not hold.
    pub(super) async fn load(
        &self,
        chunk_file: Arc<ChunkFile>,
        Subtree { prefix, digest }: Subtree,
        loading: &Loading,
    ) -> Result<Vec<EventHash>> {
        let open = move || chunk_file.get(digest).map(|sealed| chunk::open(&sealed?));
        let reader = self.clients.verifier.run_in_background(open).await?;
        let reader = reader.ok_or_else(|| malformed(&self.server))?;
        let way = &loading.way;
        let (mut haul, mut next) =
            (MemberBatch::default(), self.next_batch(reader, loading).await?);
        while let Some(Batch { checked, keyless, members, rest }) = next {
            self.room.check_space_to_fetch()?;
            let holding = async {
                let (mut early, haul) = self.room.store_listed(checked, members, haul).await?;
                if !keyless.is_empty() {
                    let read = || Ok::<_, Failure>((keyless, ()));
                    let (late, ()) =
                        self.clients.verifier.verify_in_bulk(way, read, Awaited::ByAResync).await?;
                    early.extend(late.into_iter().map(|event| self.as_shown(event, loading)));
                    let all = early.into_iter().map(Prechecked::skipped).collect();
                    (early, _) =
                        self.room.store_listed(all, Vec::new(), MemberBatch::default()).await?;
                }
                if !early.is_empty() {
                    self.hold(early).await?;
                }
                Ok(haul)
            };
            (haul, next) = future::try_join(holding, self.next_batch(rest, loading)).await?;
        }
        let lacking = self.room.gather(prefix, haul).await?;
        tracing::debug!(room = %self.room.id(), lacking = lacking.len(), "gathered a chunk");
        Ok(lacking)
    }

    /// `None` at the chunk's end.
    async fn next_batch(&self, reader: Reader, loading: &Loading) -> Result<Option<Batch>> {
        if !reader.has_more() {
            return Ok(None);
        }
        let (source, loading) = (self.clone(), loading.clone());
        let check = move || source.check_batch(reader, &loading).map(Some);
        self.clients.verifier.run_in_background(check).await
    }

    /// This blocks.
    fn check_batch(&self, mut reader: Reader, loading: &Loading) -> Result<Batch> {
        let view = self.room.view();
        let (mut precheck, mut cost) = (Precheck::new(&view, &loading.standpoints), 0);
        let (mut checked, mut keyless, mut members) = (Vec::new(), Vec::new(), Vec::new());
        while reader.has_more() && cost < BATCH * PACKED_FOR_ONE_PARSED {
            let mut events = Vec::with_capacity(READ_AT_ONCE);
            while reader.has_more() && events.len() < READ_AT_ONCE {
                let next = reader.next(view.version(), view.id());
                let (listing, event) = next.ok_or_else(|| malformed(&self.server))?;
                members.extend((listing == Listing::State).then(|| event.listed()).flatten());
                events.push(event);
            }
            for event in self.check_signatures(events, loading)? {
                let event = match event {
                    Checked::Own(own) => Some(precheck.of_own(own)?),
                    Checked::Parsed(Err(Refused::KeyUnavailable { event, .. }), _) => {
                        keyless.extend((!view.has_intact(event.id())?).then_some(*event));
                        None
                    }
                    Checked::Parsed(outcome, packed) => usable(outcome)
                        .map(|event| precheck.of(self.as_shown(event, loading), packed))
                        .transpose()?,
                };
                let stays_packed = event.as_ref().is_some_and(Prechecked::is_packed);
                cost += if stays_packed { 1 } else { PACKED_FOR_ONE_PARSED };
                checked.extend(event);
            }
        }
        Ok(Batch { checked, keyless, members, rest: reader })
    }

    /// A user's own join or leave is parsed only if it does not get through the short way. The order is kept.
    fn check_signatures(&self, events: Vec<Read>, loading: &Loading) -> Result<Vec<Checked>> {
        let (verifier, way) = (&self.clients.verifier, &loading.way);
        let (mut own, mut parsed) = (Vec::with_capacity(events.len()), Vec::new());
        let unpack = |own: OwnMembership| {
            let parsed = records::unpack(self.room.version(), self.room.id(), own.into_packed());
            parsed.ok_or_else(|| malformed(&self.server))
        };
        for (at, event) in events.into_iter().enumerate() {
            match event {
                Read::Own(it) if loading.redacted.contains(&it.listed().hash) => {
                    parsed.push((at, unpack(it)?));
                }
                Read::Own(it) => own.push((at, it)),
                Read::Parsed(it) => parsed.push((at, it)),
            }
        }
        let (places, own): (Vec<_>, _) = own.into_iter().unzip();
        let mut checked = Vec::with_capacity(places.len() + parsed.len());
        for (at, outcome) in places.into_iter().zip(verifier.check_own_memberships(way, own)) {
            match outcome {
                Ok(own) => checked.push((at, Checked::Own(own))),
                Err(own) => parsed.push((at, unpack(own)?)),
            }
        }
        let (places, (events, packings)): (Vec<_>, (_, Vec<_>)) = parsed.into_iter().unzip();
        let outcomes = verifier.check(way, events).into_iter().zip(packings);
        checked.extend(
            places.into_iter().zip(outcomes.map(|(it, packed)| Checked::Parsed(it, packed))),
        );
        checked.sort_by_key(|&(at, _)| at);
        Ok(checked.into_iter().map(|(_, event)| event).collect())
    }

    fn as_shown(&self, event: Verified, loading: &Loading) -> Verified {
        match loading.redacted.contains(&event.hash()) {
            true => event.to_redacted(self.room.version()),
            false => event,
        }
    }
}

fn malformed(source: &ServerName) -> Failure {
    Failure::bad_answer(source, "a chunk is malformed")
}
