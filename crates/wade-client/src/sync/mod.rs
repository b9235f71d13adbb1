//! `/sync`: for each of a user's rooms, the difference between two marks.
//!
//! A token is a stream position, and a room's mark at any position can be looked up. So an answer
//! needs nothing but the token to be right, however many were lost and whatever was restarted.
//!
//! [`sections`] sorts the rooms by membership and [`room`] makes one room's entry, from a
//! [`timeline`], a [`state`] and a [`summary`].

mod given;
mod response;
mod room;
mod sections;
mod state;
mod summary;
mod timeline;

use std::{sync::Arc, time::Duration};

use axum::extract::Query;
use futures_util::future::join_all;
use ruma::api::{
    Metadata,
    client::{
        filter::RoomFilter,
        sync::sync_events::v3::{Filter, Request},
    },
    path_builder::PathBuilder,
};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout_at};
use wade_http::{Incoming, JsonStream, MatrixError, Result, Routes};
use wade_rooms::Rooms;
use wade_store::{Store, StreamPosition};

pub(crate) use self::given::LastAnswers;
use self::{given::LastAnswer, sections::Snapshot};
use crate::{filters::Filters, reading::Token, services::Services, session::Session};

const MAX_TIMEOUT: Duration = Duration::from_secs(600);
/// A new room is on disk a moment before it can be found.
const PAUSE_FOR_NEW_ROOM: Duration = Duration::from_millis(2);

pub(crate) fn routes(routes: Routes<Services>) -> Routes<Services> {
    let paths = Request::PATH_BUILDER.all_paths();
    paths.fold(routes, |routes, path| routes.serve_raw(Request::METHOD, path, sync))
}

/// What a device asks for.
struct Ask {
    session: Session,
    since: Option<StreamPosition>,
    filter: RoomFilter,
    full_state: bool,
    style: Style,
}

/// How a client adds up the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Style {
    /// `state`, and then the state events of the timeline.
    StateBefore,
    StateAfter,
    /// The same, under the name it had as MSC4222.
    UnstableStateAfter,
}

impl Ask {
    async fn parse(
        store: &Store,
        filters: &Filters,
        session: Session,
        incoming: &Incoming,
    ) -> Result<(Self, Duration)> {
        #[derive(Deserialize)]
        struct Unstable {
            #[serde(default, rename = "org.matrix.msc4222.use_state_after")]
            use_state_after: bool,
        }
        let request: Request = incoming.parse()?;
        let Query(unstable) = Query::<Unstable>::try_from_uri(incoming.http().uri())
            .map_err(MatrixError::invalid_param)?;
        let since = match Token::parse(request.since.as_deref(), store)? {
            Some(Token::Stream(moment)) => Some(moment.position),
            Some(Token::Place(..)) => return Err(not_a_sync_token()),
            None => None,
        };
        let filter = match request.filter {
            Some(Filter::FilterDefinition(filter)) => filter.room,
            Some(Filter::FilterId(id)) if id.starts_with('{') => {
                return Err(MatrixError::invalid_param("That is not a valid filter"));
            }
            Some(Filter::FilterId(id)) => filters.load(&session.user_id, id).await?.room,
            _ => RoomFilter::default(),
        };
        let style = match (request.use_state_after, unstable.use_state_after) {
            (true, _) => Style::StateAfter,
            (false, true) => Style::UnstableStateAfter,
            (false, false) => Style::StateBefore,
        };
        let may_wait = since.is_some() && !request.full_state;
        let wait = request.timeout.filter(|_| may_wait).unwrap_or_default().min(MAX_TIMEOUT);
        Ok((Self { session, since, filter, full_state: request.full_state, style }, wait))
    }

    fn is_lazy(&self) -> bool {
        !self.filter.state.lazy_load_options.is_disabled()
    }
}

fn not_a_sync_token() -> MatrixError {
    MatrixError::invalid_param("`since` is not a token from a sync with this server")
}

async fn sync(
    (store, rooms, filters, last_answers): (Store, Rooms, Filters, LastAnswers),
    session: Session,
    incoming: Incoming,
) -> Result<JsonStream> {
    let (ask, wait) = Ask::parse(&store, &filters, session, &incoming).await?;
    let (ask, deadline) = (Arc::new(ask), Instant::now() + wait);
    // A client with a token that we accept has seen nothing that we lack. One without may have.
    if ask.since.is_none() {
        let user = ask.session.user_id.clone();
        let records = store.read(move |store| store.memberships(&user)).await?;
        join_all(records.iter().map(|record| rooms.caught_up(&record.room_id))).await;
    }
    let last = last_answers.recall(&ask);
    // A client comes straight back, and a look before anything has changed would be wasted.
    if let Some(LastAnswer { next_batch, joined: Some(joined), .. }) = &last
        && !wait.is_zero()
    {
        timeout_at(deadline, rooms.changed(&ask.session.user_id, joined, *next_batch)).await.ok();
    }
    let given = last.map(|last| last.given).unwrap_or_default();
    loop {
        let look = {
            let (ask, rooms, mut given) = (ask.clone(), rooms.clone(), given.clone());
            move |store: &Store| -> Result<_> {
                let Some(snapshot) = Snapshot::take(store, &rooms, &ask)? else { return Ok(None) };
                if ask.since > Some(snapshot.now.position) {
                    return Err(not_a_sync_token());
                }
                let response = snapshot.answer(&ask, &mut given)?;
                Ok(Some((response.rooms.is_empty(), response.into_body()?, snapshot, given)))
            }
        };
        let Some((is_empty, body, snapshot, given)) = store.read(look).await? else {
            sleep(PAUSE_FOR_NEW_ROOM).await;
            continue;
        };
        let (next_batch, joined) = (snapshot.now.position, snapshot.joined_rooms());
        if is_empty && Instant::now() < deadline {
            let news = rooms.changed(&ask.session.user_id, &joined, next_batch);
            if timeout_at(deadline, news).await.is_ok() {
                continue;
            }
        }
        let is_all = ask.filter.rooms.is_none() && ask.filter.not_rooms.is_empty();
        let joined = is_all.then(|| joined.into());
        last_answers.keep(&ask, LastAnswer { next_batch, given, joined });
        return Ok(body);
    }
}
