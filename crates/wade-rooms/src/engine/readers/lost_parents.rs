//! Pending events whose own server cannot serve their ancestors (ruling 16, who reads follows from a state).
//!
//! If no witness can tell their states either, nothing is left to wait for, and they are read by their
//! [known ancestors](super::known_ancestors). Another server's descendant is not among them: that server
//! had a state to build on, and may well have the ancestor too.

use std::collections::{HashMap, HashSet, VecDeque};

use ruma::{OwnedEventId, OwnedServerName};
use wade_graph::Graph;

use crate::{Result, engine::Engine};

/// Missing parents that nobody serves, each with the server that has cited it and was asked for it.
pub type LostParents = Vec<(OwnedEventId, OwnedServerName)>;

impl Engine {
    /// The first and the last events of the branches that lack nothing but `lost` parents, unless they go
    /// by their known ancestors already.
    pub(crate) fn cut_off_by(&mut self, mut lost: LostParents) -> Result<Vec<OwnedEventId>> {
        lost.retain(|(parent, _)| self.pending.missing.contains_key(parent));
        let mut unvisited = VecDeque::from(lost.clone());
        let (mut cut_off, mut ends) = (HashMap::<_, _>::from_iter(lost), Vec::new());
        while let Some((id, author)) = unvisited.pop_front() {
            let mut is_last = true;
            for (child, _) in self.pending.children_of(&id) {
                if cut_off.contains_key(&child) {
                    is_last = false;
                } else if self.lacks_only(&child, &author, &cut_off)? {
                    is_last = false;
                    cut_off.insert(child.clone(), author.clone());
                    unvisited.push_back((child, author.clone()));
                }
            }
            let Some((index, meta)) = self.buffer.find_meta(&id)? else { continue };
            let event = self.buffer.event(index)?;
            let is_first =
                event.prev_events().iter().any(|it| self.pending.missing.contains_key(it));
            if (is_first || is_last) && !super::known_ancestors::is_never_told(&meta) {
                ends.push(id);
            }
        }
        Ok(ends)
    }

    /// Whether `id` is a stored event of `author` without a state, whose parents are in the graph or `cut_off`.
    fn lacks_only(
        &mut self,
        id: &OwnedEventId,
        author: &OwnedServerName,
        cut_off: &HashMap<OwnedEventId, OwnedServerName>,
    ) -> Result<bool> {
        let Some((index, meta)) = self.buffer.find_meta(id)? else { return Ok(false) };
        let event = self.buffer.event(index)?;
        let others = event.prev_events().iter().filter(|&it| cut_off.get(it) != Some(author));
        Ok(event.author() == Some(author)
            && meta.supplied_state.is_none()
            && self.parents_among(self.mode(), &Vec::from_iter(others.cloned()))?.is_some())
    }

    /// No witness can tell the states before the `untold` events. A parent may have come while they were asked.
    pub(crate) fn give_up_on(&mut self, lost: LostParents, untold: &[OwnedEventId]) -> Result<()> {
        let still_cut_off = HashSet::<_>::from_iter(self.cut_off_by(lost)?);
        for id in untold.iter().filter(|&id| still_cut_off.contains(id)) {
            if let Some(index) = self.buffer.find(id)? {
                self.go_by_known_ancestors(&*self.buffer.event(index)?)?;
            }
        }
        Ok(())
    }
}
