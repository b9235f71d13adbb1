//! Walking through a space for a client, depth first and a page at a time.
//!
//! Between pages the walk is kept in memory. A client whose walk has been dropped starts again.

use std::{collections::HashSet, sync::Arc};

use rand::distr::{Alphanumeric, SampleString};
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::Serialize;
use tokio::time::Instant;
use wade_http::{MatrixError, Result};
use wade_limits::directory::{PAGE_TIME, SERVERS_ASKED, WALK_ROOMS, WALKS_BYTES};

use crate::{
    Asker, Directory, Hierarchy, Summary,
    cache::{self, ByteCache, Weighed},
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

/// The unfinished walks, by their tokens.
#[derive(Clone)]
pub(crate) struct Walks(Arc<ByteCache<String, Walk>>);

impl Default for Walks {
    fn default() -> Self {
        Self(cache::of_size(WALKS_BYTES))
    }
}

#[derive(Clone)]
struct Walk {
    scope: Scope,
    /// The last is next.
    ahead: Vec<Stop>,
    visited: HashSet<OwnedRoomId>,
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

impl Weighed for Walk {
    fn bytes(&self) -> usize {
        const ROOM: usize = 256;
        let summaries = self.ahead.iter().map(|stop| match &stop.claim {
            Claim::Leaf(summary) => json_bytes(&**summary),
            Claim::Nothing | Claim::Inaccessible => 0,
        });
        ROOM * (self.ahead.len() + self.visited.len()) + summaries.sum::<usize>()
    }
}

impl Walk {
    fn new(scope: Scope) -> Self {
        let room_id = scope.root.clone();
        let root = Stop { room_id, via: Vec::new(), depth: 0, claim: Claim::Nothing };
        Self { scope, ahead: vec![root], visited: HashSet::new() }
    }

    /// Goes on with the children of a room at `depth`, before any other room.
    fn descend(&mut self, found: &mut Hierarchy, depth: u64) {
        if depth == self.scope.max_depth {
            return;
        }
        let space = WALK_ROOMS.saturating_sub(self.ahead.len() + self.visited.len());
        found.room.children_omitted |= found.room.children_state.len() > space;
        let children = found.room.children_state.iter().take(space).rev();
        self.ahead.extend(children.map(|child| Stop {
            room_id: child.room_id.clone(),
            via: child.via().take(SERVERS_ASKED + 1).collect(),
            depth: depth + 1,
            claim: claim_about(found, &child.room_id),
        }));
    }
}

fn claim_about(parent: &Hierarchy, id: &OwnedRoomId) -> Claim {
    match parent.children.iter().map(|child| &child.summary).find(|it| it.room.room_id == *id) {
        Some(it) if !it.is_space() => Claim::Leaf(it.clone().into()),
        None if parent.inaccessible_children.contains(id) => Claim::Inaccessible,
        _ => Claim::Nothing,
    }
}

impl Directory {
    /// Up to `limit` of the rooms that the user may preview, after those of the page that gave `from`.
    pub async fn walk(&self, scope: Scope, from: Option<&str>, limit: usize) -> Result<SpacePage> {
        let (asker, deadline) = (Asker::User(scope.user.clone()), Instant::now() + PAGE_TIME);
        let mut walk = match from.map(|token| self.walks.0.get(token)) {
            None => Walk::new(scope),
            Some(Some(walk)) if walk.scope == scope => Arc::unwrap_or_clone(walk),
            Some(_) => return Err(MatrixError::invalid_param("That token is unknown or too old")),
        };
        let mut rooms = Vec::new();
        while let Some(stop) = walk.ahead.pop() {
            if !walk.visited.insert(stop.room_id.clone()) {
                continue;
            }
            match self.visit(&asker, &stop, walk.scope.suggested_only).await? {
                Some(mut found) if self.may_preview(&asker, &found.room.summary).await? => {
                    walk.descend(&mut found, stop.depth);
                    rooms.push(found.room);
                }
                _ if stop.depth == 0 => {
                    return Err(MatrixError::forbidden("No such room, or you may not preview it"));
                }
                _ => {}
            }
            if rooms.len() >= limit || Instant::now() >= deadline {
                break;
            }
        }
        let next_batch = (!walk.ahead.is_empty()).then(|| {
            let token = Alphanumeric.sample_string(&mut rand::rng(), 24);
            self.walks.0.insert(token.clone(), walk.into());
            token
        });
        Ok(SpacePage { rooms, next_batch })
    }

    async fn visit(
        &self,
        asker: &Asker,
        stop: &Stop,
        suggested_only: bool,
    ) -> Result<Option<Hierarchy>> {
        let alone = |room| Hierarchy { room, children: vec![], inaccessible_children: vec![] };
        if let Some(room) = self.live_room(&stop.room_id) {
            let ours = self.as_parent(&room, suggested_only).await?;
            if knows_children(&room) || !ours.summary.is_space() {
                return Ok(Some(alone(ours)));
            }
            let via = known_residents(&room).await?;
            let theirs = self.ask_about(&stop.room_id, &via, suggested_only).await;
            return Ok(theirs.or(Some(alone(ours))));
        }
        Ok(match &stop.claim {
            Claim::Nothing => {
                let via = self.likely_residents(asker, &stop.room_id, &stop.via).await?;
                self.ask_about(&stop.room_id, &via, suggested_only).await
            }
            Claim::Inaccessible => None,
            Claim::Leaf(summary) => Some(alone(Parent::childless((**summary).clone()))),
        })
    }
}
