//! Walking through a space for a client, depth first and a page at a time.
//!
//! Between pages the walk is kept in memory. A client whose walk has been dropped starts again.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::Serialize;
use tokio::time::Instant;
use wade_http::{MatrixError, Result};
use wade_limits::directory::{PAGE_BYTES, PAGE_TIME, SERVERS_ASKED, WALK_ROOMS, WALKS_BYTES};

use crate::{
    Asker, Directory, Hierarchy, Summary,
    children::json_bytes,
    hierarchy::{Parent, knows_children},
    residents::known_residents,
};

/// What must stay the same from one page to the next.
#[derive(Clone, PartialEq, Eq)]
pub struct Scope {
    pub user: OwnedUserId,
    pub root: OwnedRoomId,
    pub max_depth: u64,
    pub suggested_only: bool,
}

/// The answer to the Client-Server API's `/hierarchy`.
#[derive(Serialize)]
pub struct SpacePage {
    rooms: Vec<Parent>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_batch: Option<String>,
}

/// The unfinished walks, the oldest first. Each page leaves one, and its token is used once, or twice if the
/// answer is lost. So the newest are worth the most, which a cache that favours what has been used gets wrong.
/// Whoever holds the most memory makes room.
#[derive(Default)]
pub(crate) struct Walks(Mutex<VecDeque<Paused>>);

struct Paused {
    token: String,
    walk: Arc<Walk>,
    bytes: usize,
}

impl Walks {
    /// The client has had the page that gave `token`, so the token that asked for it is forgotten.
    fn resume(&self, token: &str, scope: &Scope) -> Option<Walk> {
        let mut all = self.0.lock();
        let walk =
            all.iter().rfind(|it| it.token == token && it.walk.scope == *scope)?.walk.clone();
        all.retain(|it| walk.resumed_from.as_ref() != Some(&it.token));
        drop(all);
        Some(Walk { resumed_from: Some(token.to_owned()), ..Arc::unwrap_or_clone(walk) })
    }

    fn pause(&self, walk: Walk) -> String {
        let (token, bytes) = (Alphanumeric.sample_string(&mut rand::rng(), 24), walk.bytes());
        let mut all = self.0.lock();
        all.push_back(Paused { token: token.clone(), walk: walk.into(), bytes });
        while all.iter().map(|it| it.bytes).sum::<usize>() > WALKS_BYTES {
            let mut by_user = HashMap::<_, (usize, usize)>::new();
            for (nth, it) in all.iter().enumerate() {
                by_user.entry(&it.walk.scope.user).or_insert((0, nth)).0 += it.bytes;
            }
            let (_, oldest_of_the_heaviest) = by_user.into_values().max().unwrap_or_default();
            all.remove(oldest_of_the_heaviest);
        }
        token
    }
}

#[derive(Clone)]
struct Walk {
    scope: Scope,
    /// The last is next.
    ahead: Vec<Stop>,
    visited: HashSet<OwnedRoomId>,
    resumed_from: Option<String>,
}

#[derive(Clone)]
struct Stop {
    room_id: OwnedRoomId,
    via: Vec<OwnedServerName>,
    depth: u64,
    claim: Claim,
}

/// What the server that told us of a room's parent said about the room.
#[derive(Clone)]
enum Claim {
    Nothing,
    Inaccessible,
    /// It is not a space, so there is no more to ask.
    Leaf(Arc<Summary>),
}

impl Walk {
    /// Roughly the memory that it holds.
    fn bytes(&self) -> usize {
        const ROOM: usize = 256;
        let summaries = self.ahead.iter().map(|stop| match &stop.claim {
            Claim::Leaf(summary) => json_bytes(&**summary),
            Claim::Nothing | Claim::Inaccessible => 0,
        });
        ROOM * (self.ahead.len() + self.visited.len()) + summaries.sum::<usize>()
    }

    fn new(scope: Scope) -> Self {
        let room_id = scope.root.clone();
        let root = Stop { room_id, via: Vec::new(), depth: 0, claim: Claim::Nothing };
        Self { scope, ahead: vec![root], visited: HashSet::new(), resumed_from: None }
    }

    /// Goes on with the children of a room at `depth`, before any other room.
    fn descend(&mut self, found: &mut Hierarchy, depth: u64) {
        if depth == self.scope.max_depth {
            return;
        }
        let space = WALK_ROOMS.saturating_sub(self.ahead.len() + self.visited.len());
        found.room.children_omitted |= found.room.children_state.len() > space;
        let mut claims = claims_in(found);
        let children = found.room.children_state.iter().take(space).rev();
        self.ahead.extend(children.map(|child| Stop {
            room_id: child.room_id.clone(),
            via: child.via().take(SERVERS_ASKED + 1).collect(),
            depth: depth + 1,
            claim: claims.remove(&child.room_id).unwrap_or(Claim::Nothing),
        }));
    }
}

/// Takes what an answer says of the children out of it. The other server chooses how long its lists are.
fn claims_in(parent: &mut Hierarchy) -> HashMap<OwnedRoomId, Claim> {
    let closed = parent.inaccessible_children.drain(..).map(|id| (id, Claim::Inaccessible));
    let described = parent.children.drain(..).map(|Parent { summary, .. }| {
        let id = summary.room.room_id.clone();
        (id, if summary.is_space() { Claim::Nothing } else { Claim::Leaf(summary.into()) })
    });
    closed.chain(described).collect()
}

impl Directory {
    /// Up to `limit` of the rooms that the user may preview, after those of the page that gave `from`.
    pub async fn walk(&self, scope: Scope, from: Option<&str>, limit: usize) -> Result<SpacePage> {
        let (asker, deadline) = (Asker::User(scope.user.clone()), Instant::now() + PAGE_TIME);
        let (suggested_only, unknown) = (scope.suggested_only, "That token is unknown or too old");
        let mut walk = match from {
            None => Walk::new(scope),
            Some(token) => self
                .walks
                .resume(token, &scope)
                .ok_or_else(|| MatrixError::invalid_param(unknown))?,
        };
        let (mut rooms, mut bytes) = (Vec::new(), 0);
        while let Some(stop) = walk.ahead.pop() {
            if !walk.visited.insert(stop.room_id.clone()) {
                continue;
            }
            let found = self.visit(&asker, &stop, suggested_only).await?;
            match self.previewable(&asker, found, suggested_only).await? {
                Some(mut found) => {
                    walk.descend(&mut found, stop.depth);
                    bytes += json_bytes(&found.room);
                    rooms.push(found.room);
                }
                None if stop.depth == 0 => {
                    return Err(MatrixError::forbidden("No such room, or you may not preview it"));
                }
                None => {}
            }
            if rooms.len() >= limit || bytes >= PAGE_BYTES || Instant::now() >= deadline {
                break;
            }
        }
        let next_batch = (!walk.ahead.is_empty()).then(|| self.walks.pause(walk));
        Ok(SpacePage { rooms, next_batch })
    }

    async fn visit(
        &self,
        asker: &Asker,
        stop: &Stop,
        suggested_only: bool,
    ) -> Result<Option<Hierarchy>> {
        if let Some(room) = self.live_room(&stop.room_id) {
            let ours = self.as_parent(&room, suggested_only).await?;
            if knows_children(&room) || !ours.summary.is_space() {
                return Ok(Some(ours.into()));
            }
            let via = known_residents(&room).await?;
            let theirs = self.ask_about(&stop.room_id, &via, suggested_only).await;
            return Ok(theirs.or(Some(ours.into())));
        }
        Ok(match &stop.claim {
            Claim::Nothing => {
                let via = self.likely_residents(asker, &stop.room_id, &stop.via).await?;
                self.ask_about(&stop.room_id, &via, suggested_only).await
            }
            Claim::Inaccessible => None,
            Claim::Leaf(summary) => Some(Parent::childless((**summary).clone()).into()),
        })
    }
}
