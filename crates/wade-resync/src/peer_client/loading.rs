//! Checking the events of one chunk, and having the room hold them.

use std::{collections::BTreeSet, sync::Arc};

use futures_util::future;
use ruma::{OwnedEventId, ServerName};
use wade_graph::{EventHash, Listed, Subtree, Unverified, Verified};
use wade_keys::{
    WayIn,
    verify::{Awaited, Refused, usable},
};
use wade_rooms::{MemberBatch, Precheck, Prechecked};

use super::PeerClient;
use crate::{
    failure::{Failure, Result},
    large_answer::{BATCH, Listing},
    snapshot::{ChunkFile, Reader, chunk},
};

/// So many parsed events stay in a core's own cache until they are dropped.
const PARSED_AT_ONCE: usize = 32;
/// The writer takes as long over one parsed event as over so many that stay packed.
const PACKED_FOR_ONE_PARSED: usize = 4;

type Redacted = Arc<BTreeSet<OwnedEventId>>;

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
        redacted: &BTreeSet<OwnedEventId>,
        way: &WayIn,
    ) -> Result<Vec<EventHash>> {
        let open = move || chunk_file.get(digest).map(|sealed| chunk::open(&sealed?));
        let reader = self.clients.verifier.run_in_background(open).await?;
        let reader = reader.ok_or_else(|| malformed(&self.server))?;
        let redacted = &Arc::new(redacted.clone());
        let (mut haul, mut next) =
            (MemberBatch::default(), self.next_batch(reader, redacted, way).await?);
        while let Some(Batch { checked, keyless, members, rest }) = next {
            self.room.check_space_to_fetch()?;
            let holding = async {
                let (mut early, haul) = self.room.store_listed(checked, members, haul).await?;
                if !keyless.is_empty() {
                    let read = || Ok::<_, Failure>((keyless, ()));
                    let (late, ()) =
                        self.clients.verifier.verify_in_bulk(way, read, Awaited::ByAResync).await?;
                    early.extend(late.into_iter().map(|event| self.as_shown(event, redacted)));
                    let all = early.into_iter().map(Prechecked::skipped).collect();
                    (early, _) =
                        self.room.store_listed(all, Vec::new(), MemberBatch::default()).await?;
                }
                if !early.is_empty() {
                    self.hold(early).await?;
                }
                Ok(haul)
            };
            (haul, next) = future::try_join(holding, self.next_batch(rest, redacted, way)).await?;
        }
        let lacking = self.room.gather(prefix, haul).await?;
        tracing::debug!(room = %self.room.id(), lacking = lacking.len(), "gathered a chunk");
        Ok(lacking)
    }

    /// `None` at the chunk's end.
    async fn next_batch(
        &self,
        reader: Reader,
        redacted: &Redacted,
        way: &WayIn,
    ) -> Result<Option<Batch>> {
        if !reader.has_more() {
            return Ok(None);
        }
        let (source, redacted, way) = (self.clone(), redacted.clone(), way.clone());
        let check = move || source.check_batch(reader, &redacted, &way).map(Some);
        self.clients.verifier.run_in_background(check).await
    }

    /// This blocks.
    fn check_batch(&self, mut reader: Reader, redacted: &Redacted, way: &WayIn) -> Result<Batch> {
        let view = self.room.view();
        let (mut precheck, mut cost) = (Precheck::new(&view), 0);
        let (mut checked, mut keyless, mut members) = (Vec::new(), Vec::new(), Vec::new());
        while reader.has_more() && cost < BATCH * PACKED_FOR_ONE_PARSED {
            let (mut events, mut packings) = (Vec::with_capacity(PARSED_AT_ONCE), Vec::new());
            while reader.has_more() && events.len() < PARSED_AT_ONCE {
                let next = reader.next(view.version(), view.id());
                let (listing, event, packed) = next.ok_or_else(|| malformed(&self.server))?;
                members.extend((listing == Listing::State).then(|| event.listed()).flatten());
                events.push(event);
                packings.push(packed);
            }
            for (outcome, packed) in
                self.clients.verifier.check(way, events).into_iter().zip(packings)
            {
                let mut stays_packed = false;
                if let Err(Refused::KeyUnavailable { event, .. }) = outcome {
                    keyless.extend((!view.has_intact(event.id())?).then_some(*event));
                } else if let Some(event) = usable(outcome) {
                    let event = precheck.of(self.as_shown(event, redacted), packed)?;
                    stays_packed = event.is_packed();
                    checked.push(event);
                }
                cost += if stays_packed { 1 } else { PACKED_FOR_ONE_PARSED };
            }
        }
        Ok(Batch { checked, keyless, members, rest: reader })
    }

    fn as_shown(&self, event: Verified, redacted: &Redacted) -> Verified {
        match redacted.contains(event.id()) {
            true => event.to_redacted(self.room.version()),
            false => event,
        }
    }
}

fn malformed(source: &ServerName) -> Failure {
    Failure::bad_answer(source, "a chunk is malformed")
}
