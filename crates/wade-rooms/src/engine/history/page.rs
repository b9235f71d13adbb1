//! Judging the events of a peer's answer: by which state, and whether that allows them.

use std::sync::Arc;

use ruma::OwnedEventId;
use wade_graph::{Body, Event, Graph, PartialState, RoomState};

use super::{
    Backfill,
    authorize::{BackfillAuth, BackfillVerdict},
    backfill::{Giver, History, Stop},
    states::next_to_ask,
};
use crate::{Result, full_state::full, is_dummy};

/// A peer's answer, with all the states that follow from what we know.
pub(crate) struct Page<'a> {
    history: &'a History,
    pub(super) auth: BackfillAuth<'a>,
    /// Those of the answer that are stored.
    pub(super) events: Vec<Arc<Event>>,
    /// They and their stored ancestors, parents first.
    with_ancestors: Vec<Arc<Event>>,
    /// A shallower event is not read without its state.
    varies_below: u64,
    /// See [`Stop::Disputed`]. It may be a setting, so none of the page is judged meanwhile.
    disputed: Option<OwnedEventId>,
}

pub(super) enum Judgement {
    /// A partial `state` is an estimate.
    Made { state: RoomState, is_allowed: bool },
    /// See [`Backfilled::needs_state`](super::backfill::Backfilled::needs_state).
    Needs(OwnedEventId, Stop),
    /// It takes a state that this peer does not know.
    Untold,
}

impl Backfill<'_> {
    pub(super) fn read_page<'a>(
        &mut self,
        participation: u32,
        history: &'a History,
    ) -> Result<Page<'a>> {
        let mut events = Vec::new();
        for id in &history.events {
            events.extend(
                self.base.buffer.find(id)?.map(|it| self.base.buffer.event(it)).transpose()?,
            );
        }
        let mut auth = self.backfill_auth(participation, &history.disowned)?;
        let with_ancestors = self.derive_page(&mut auth, events.clone(), &history.states)?;
        // Ruling 16: history is read without a state if it has always been shared, or if the giver would
        // have withheld whatever was not. Where a stricter setting is likely, we ask all the same.
        let varies_below = match self.visibility_varies_below(&mut auth, &events)? {
            _ if self.has_a_strict_setting(&history.states)? => u64::MAX,
            0 => 0,
            depth
                if self.is_given_only_what_is_shared(participation, history.giver)?
                    && self.are_messages_whole(&events)? =>
            {
                depth
            }
            _ => u64::MAX,
        };
        let disputed = self.find_disputed(&auth, history, &events)?;
        Ok(Page { history, auth, events, with_ancestors, varies_below, disputed })
    }

    /// One that has come without its content may have been withheld.
    fn are_messages_whole(&mut self, events: &[Arc<Event>]) -> Result<bool> {
        for message in events.iter().filter(|it| it.state_key().is_none() && !is_dummy(it)) {
            if self
                .base
                .buffer
                .find_copy(message.id())?
                .is_none_or(|(_, body)| body != Body::Intact)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn find_disputed(
        &mut self,
        auth: &BackfillAuth,
        history: &History,
        events: &[Arc<Event>],
    ) -> Result<Option<OwnedEventId>> {
        for event in events.iter().filter(|_| history.doubts_states) {
            if auth.is_allowed.get(&event.index) == Some(&false)
                && !auth.is_disowned(event)
                && !self.base.buffer.meta(event.index)?.is_rejected()
            {
                return Ok(Some(event.id().to_owned()));
            }
        }
        Ok(None)
    }

    /// For one of the events of `page`.
    pub(super) fn judge_in_page(&mut self, page: &mut Page, event: &Event) -> Result<Judgement> {
        let Page { history, auth, with_ancestors, varies_below, disputed, .. } = page;
        if let Some(disputed) = disputed {
            return Ok(Judgement::Needs(disputed.clone(), Stop::Disputed));
        }
        let may_be_estimated = event.depth() >= *varies_below;
        let state = match auth.states[&event.index].clone() {
            Ok(before) => RoomState::Full(full(before)),
            // Whoever gave us its content may have done so for the sake of another user.
            Err(_)
                if history.giver == (Giver::Store { was_attended: true })
                    && self.is_unshown_message(event)? =>
            {
                return Ok(Judgement::Untold);
            }
            Err((cause, Stop::Visibility)) if may_be_estimated && history.avoids_estimates => {
                return Ok(Judgement::Needs(cause, Stop::Ancestors));
            }
            Err(_) if may_be_estimated => RoomState::Partial(PartialState::new(auth.at_join)),
            Err((cause, _)) if history.states.contains_key(&cause) => {
                let next = next_to_ask(auth, with_ancestors, event, &history.states);
                return Ok(
                    next.map_or(Judgement::Untold, |id| Judgement::Needs(id, Stop::Visibility))
                );
            }
            Err((cause, stop)) => return Ok(Judgement::Needs(cause, stop)),
        };
        Ok(match self.authorize_backfilled(auth, event)? {
            BackfillVerdict::Unconfirmed(cited) => Judgement::Needs(
                self.base.buffer.event(cited)?.id().to_owned(),
                Stop::UnconfirmedAuth,
            ),
            // We turn to our store only once no peer has helped.
            BackfillVerdict::Bad
                if !matches!(history.giver, Giver::Store { .. })
                    && self.only_an_estimate_forbids(auth, history, event)? =>
            {
                // The states before a sender's later messages may follow from that before the first.
                let mut first = event;
                for other in with_ancestors.iter().rev().filter(|it| it.sender() == event.sender())
                {
                    if self.only_an_estimate_forbids(auth, history, other)? {
                        first = other;
                    }
                }
                Judgement::Needs(first.id().to_owned(), Stop::Verdict)
            }
            verdict => Judgement::Made { state, is_allowed: verdict == BackfillVerdict::Good },
        })
    }

    /// Whether only an estimate forbids `event`, and nobody has been asked for its state.
    fn only_an_estimate_forbids(
        &mut self,
        auth: &mut BackfillAuth,
        history: &History,
        event: &Event,
    ) -> Result<bool> {
        self.authorize_backfilled(auth, event)?;
        Ok(auth.doubted.contains(&event.index)
            && history.events.iter().any(|id| id == event.id())
            && !history.states.contains_key(event.id()))
    }

    fn is_unshown_message(&mut self, event: &Event) -> Result<bool> {
        Ok(event.state_key().is_none()
            && !is_dummy(event)
            && self.is_any_unshown(&[event.id().to_owned()])?)
    }
}
