//! What a device asks of `/sync`, or of one room in sliding sync.

use std::{sync::Arc, time::Duration};

use axum::extract::Query;
use ruma::{
    UInt,
    api::client::{
        filter::{FilterDefinition, LazyLoadOptions},
        sync::sync_events::v3::{Filter, Request},
    },
};
use serde::Deserialize;
use wade_http::{Incoming, MatrixError, Result};
use wade_store::{Store, StreamPosition, change_index::Cursor};

use super::required_state::RequiredState;
use crate::{
    filters::Filters,
    reading::{Format, Since, Unsent},
    session::Session,
};

pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(super) struct Ask {
    pub session: Session,
    pub since: Option<Cursor>,
    /// The client's token, if it or an earlier one was [lost](super::lost).
    pub after_loss: Option<Since>,
    /// As in [`Since`].
    pub latest_date: u64,
    /// As in [`Since`].
    pub lazy_until: Option<StreamPosition>,
    pub unsent: Unsent,
    /// Where a sliding sync stood when we forgot what it had been sent. It may have the room from then.
    pub forgotten_at: Option<StreamPosition>,
    /// Where a sliding sync went past a withdrawal in the room without being told of it.
    pub untold_after: Option<StreamPosition>,
    /// Whether a sliding sync wants the timeline to reach back over what it has been sent.
    pub expands_timeline: bool,
    /// Whether a sliding sync that follows the room has not been sent its sticky events.
    pub lacks_sticky_events: bool,
    pub filter: FilterDefinition,
    pub format: Format,
    /// Only sliding sync narrows the state in this way.
    pub required_state: Option<Arc<RequiredState>>,
    pub full_state: bool,
    /// In a room with more members than this, the client is given the [moderators](super::moderators).
    pub crowd_above: Option<u32>,
    pub style: Style,
    /// How long the answer may wait for news.
    pub timeout: Duration,
}

/// How a client adds up the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Style {
    /// `state`, and then the state events of the timeline.
    StateBefore,
    StateAfter,
    /// The same, under the name it had as MSC4222.
    UnstableStateAfter,
}

impl Ask {
    pub(super) async fn parse(
        store: &Store,
        filters: &Filters,
        session: Session,
        request: Request,
        incoming: &Incoming,
    ) -> Result<Self> {
        #[derive(Deserialize)]
        struct Unstable {
            #[serde(default, rename = "org.matrix.msc4222.use_state_after")]
            use_state_after: bool,
        }
        let Query(unstable) = Query::<Unstable>::try_from_uri(incoming.http().uri())
            .map_err(MatrixError::invalid_param)?;
        let token = Since::parse(request.since.as_deref(), store)?;
        let since = token.map(|it| it.token.cursor()).transpose()?;
        let full_state = request.full_state || token.is_some_and(|it| it.is_lost);
        let filter = match request.filter {
            Some(Filter::FilterDefinition(filter)) => filter,
            Some(Filter::FilterId(id)) if id.starts_with('{') => {
                return Err(MatrixError::invalid_param("That is not a valid filter"));
            }
            Some(Filter::FilterId(id)) => filters.load(&session.user_id, id).await?,
            _ => FilterDefinition::default(),
        };
        let style = match (request.use_state_after, unstable.use_state_after) {
            (true, _) => Style::StateAfter,
            (false, true) => Style::UnstableStateAfter,
            (false, false) => Style::StateBefore,
        };
        let unsent = token.map(|it| it.unsent).unwrap_or_default();
        let may_wait = since.is_some() && !full_state && unsent.is_empty();
        let timeout = request.timeout.filter(|_| may_wait).unwrap_or_default().min(MAX_TIMEOUT);
        Ok(Self {
            session,
            since,
            format: Format::of(&filter),
            filter,
            full_state,
            after_loss: token.filter(|it| it.loss.is_some()),
            latest_date: token.map_or(0, |it| it.latest_date),
            lazy_until: token.and_then(|it| it.lazy_until),
            unsent,
            forgotten_at: None,
            untold_after: None,
            expands_timeline: false,
            lacks_sticky_events: false,
            required_state: None,
            crowd_above: None,
            style,
            timeout,
        })
    }

    /// What sliding sync asks about one room.
    pub(super) fn sliding(
        session: Session,
        since: Option<Cursor>,
        timeline_limit: u64,
        required_state: Arc<RequiredState>,
    ) -> Self {
        let mut filter = match required_state.wants_all_members() {
            true => FilterDefinition::default(),
            false => FilterDefinition::with_lazy_loading(),
        };
        filter.room.timeline.limit = Some(UInt::new_saturating(timeline_limit));
        filter.room.include_leave = true;
        Self {
            session,
            since,
            filter,
            format: Format::default(),
            required_state: Some(required_state),
            crowd_above: None,
            full_state: false,
            after_loss: None,
            latest_date: 0,
            lazy_until: None,
            unsent: Unsent::default(),
            forgotten_at: None,
            untold_after: None,
            expands_timeline: false,
            lacks_sticky_events: false,
            style: Style::StateAfter,
            timeout: Duration::ZERO,
        }
    }

    /// The part of `since` that concerns what is on disk.
    pub(super) fn position(&self) -> Option<StreamPosition> {
        self.since.map(|since| since.position)
    }

    /// The client has yet to hear of what was withdrawn after this.
    pub(super) fn withdrawals_after(&self) -> Option<StreamPosition> {
        self.untold_after.or(self.position()).or(self.forgotten_at)
    }

    pub(super) fn is_lazy(&self) -> bool {
        !self.filter.room.state.lazy_load_options.is_disabled()
    }

    /// Whether the client had a lazy answer at `since`. If its token does not say, its filter is taken to be the same.
    pub(super) fn was_lazy(&self) -> bool {
        self.lazy_until.map_or(self.is_lazy(), |until| Some(until) >= self.position())
    }

    /// Whether partial rooms were held back from the client, and are now due though nothing has happened in them.
    pub(super) fn has_turned_lazy(&self) -> bool {
        self.is_lazy() && !self.was_lazy()
    }

    /// [`Since::lazy_until`] for an answer at `now`.
    pub(super) fn lazy_until_after(&self, now: StreamPosition) -> StreamPosition {
        if self.is_lazy() { now } else { self.lazy_until.unwrap_or_default() }
    }

    /// Whether member events that the device has been sent before are left out.
    pub(super) fn omits_known_members(&self) -> bool {
        let options = self.filter.room.state.lazy_load_options;
        matches!(options, LazyLoadOptions::Enabled { include_redundant_members: false })
    }
}
