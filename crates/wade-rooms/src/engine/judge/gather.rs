//! The members of a resync's first state, put together one subtree at a time.
//!
//! Nothing depends on them until a state is [supplied](crate::engine::told::supplied_state). They are saved with the
//! join, so that neither a crash nor a change of source has a subtree fetched twice.

use wade_graph::{Body, Edits, Entry, EventHash, EventIndex, Listed, Pdu, Prefix, State, Verified};

use super::Judge;
use crate::{Error, Prechecked, Result, engine::base::Demand, prechecked::AllowedMember};

/// The members of one subtree that have been listed so far, less those that we reject.
#[derive(Default)]
pub struct MemberBatch {
    entries: Vec<Entry>,
    lacking: Vec<Listed>,
}

impl Judge<'_> {
    pub(crate) fn gathered(&self) -> Result<State> {
        self.base.join.gathered().ok_or_else(|| Error::invalid("no resync is under way"))
    }

    /// Looks `listed` up in the turn that stores `events`, when that takes no search on disk.
    pub(crate) fn store_listed(
        &mut self,
        events: Vec<Prechecked>,
        listed: Vec<Listed>,
        members: &mut MemberBatch,
    ) -> Result<Vec<Verified>> {
        let (create, mut early) =
            (self.base.version.implied_create(&self.base.cache().id), Vec::new());
        let mut stripped = Vec::new();
        for Prechecked(event) in events {
            let event = match event {
                Ok(member) => match self.auth_if_usual(&member, create)? {
                    Some(auth) => {
                        self.base.buffer.add_packed(member, auth);
                        continue;
                    }
                    None => self.unpack(&member)?,
                },
                Err(event) => event,
            };
            stripped.extend((event.body() == Body::Redacted).then(|| event.hash()));
            early.extend(self.store_outliers(vec![event], Demand::Seldom)?);
        }
        let early = self.store_outliers(early, Demand::Seldom)?;
        self.hear_of_stripped_state(&stripped)?;
        self.look_up(listed, members).map(|()| early)
    }

    /// The numbers of its auth events, if storing `member` takes no more than writing it: it is new, nothing
    /// waits for it, and all that it cites is stored and not rejected.
    fn auth_if_usual(
        &mut self,
        member: &AllowedMember,
        implied_create: Option<EventHash>,
    ) -> Result<Option<Vec<EventIndex>>> {
        let &AllowedMember { ref id, hash, .. } = member;
        if self.base.buffer.find_hash(hash)?.is_some()
            || self.base.pending.knows_of(id)
            || self.base.is_bridged(hash)
            || self.own.substitutes.contains_key(&hash)
            || self.base.join.resync().is_some_and(|it| it.join_parents.contains(id))
            || self.base.cache().store.may_be_targeted(hash)
        {
            return Ok(None);
        }
        let mut auth = Vec::with_capacity(member.packed.auth.len() + 1);
        for cited in member.packed.auth.iter().copied().chain(implied_create) {
            match self.base.buffer.find_meta_of(cited)? {
                Some((index, meta)) if !meta.is_rejected() => auth.push(index),
                _ => return Ok(None),
            }
        }
        Ok(Some(auth))
    }

    #[expect(clippy::disallowed_methods, reason = "it was verified before it was dropped")]
    fn unpack(&self, member: &AllowedMember) -> Result<Verified> {
        let json = member.packed.unpack(&self.base.cache().id).unwrap_or_default();
        let pdu = Pdu::from_storage(member.hash, json).map_err(Error::invalid)?;
        Ok(Verified::from_storage(pdu, Body::Intact))
    }

    pub(crate) fn gather(
        &mut self,
        within: Prefix,
        mut members: MemberBatch,
    ) -> Result<Vec<EventHash>> {
        let (old, mut edits) = (self.gathered()?, Edits::new());
        for entry in old.entries(&self.base.buffer, within) {
            edits.insert(entry?.slot, None);
        }
        self.look_up(std::mem::take(&mut members.lacking), &mut members)?;
        let entries = members.entries.into_iter().filter(|entry| within.contains(&entry.slot));
        edits.extend(entries.map(|entry| (entry.slot, Some(entry))));
        let new = old.edited(&mut self.base.buffer, edits)?;
        self.base.join.set_gathered(new);
        Ok(members
            .lacking
            .iter()
            .filter(|it| within.contains(&it.slot))
            .map(|it| it.hash)
            .collect())
    }

    fn look_up(&mut self, listed: Vec<Listed>, members: &mut MemberBatch) -> Result<()> {
        for listed @ Listed { hash, slot, membership } in listed {
            match self.base.buffer.find_hash(hash)? {
                None => members.lacking.push(listed),
                Some(event) if self.base.buffer.meta(event)?.is_rejected() => {
                    tracing::warn!(event = ?hash, "a peer's state has an event that we reject");
                }
                Some(event) => members.entries.push(Entry { slot, event, hash, membership }),
            }
        }
        Ok(())
    }
}
