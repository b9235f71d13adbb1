//! The resident's side of a [primer](wade_protocol::primer).

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, RoomId};
use tokio::{
    sync::SetOnce,
    time::{self, Instant},
};
use wade_http::{Anyone, Incoming, MatrixError};
use wade_protocol::primer::{PARAMETER, Request, Response};
use wade_rooms::Room;
use wade_tasks::spawn;

use super::welcome::likely_answer;
use crate::primer::Primer;

/// A clump of joiners shares one, and no stranger can make us seal them any faster.
const OFFERED_FOR: Duration = Duration::from_secs(1);
/// Whoever gets its key learns no more than by joining this much sooner.
const KEPT_FOR: Duration = Duration::from_secs(4);
/// In all rooms together. Any further joiner does without.
const MOST_KEPT: usize = 8;

/// Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Primers(Arc<Mutex<HashMap<u64, Arc<Kept>>>>);

struct Kept {
    room: OwnedRoomId,
    since: Instant,
    primer: SetOnce<Option<Arc<Primer>>>,
}

impl Primers {
    /// The ID of one for `room`, which may still be in the making.
    pub(super) fn offer(&self, room: &Room) -> Option<u64> {
        let mut all = self.0.lock();
        let is_fresh = |it: &Kept| it.room == room.id() && it.since.elapsed() < OFFERED_FOR;
        if let Some((&id, _)) = all.iter().find(|(_, kept)| is_fresh(kept)) {
            return Some(id);
        } else if all.len() >= MOST_KEPT {
            return None;
        }
        let kept = Kept { room: room.id().into(), since: Instant::now(), primer: SetOnce::new() };
        // It must be a number that JSON can hold.
        let (id, kept) = (rand::random_range(0..1 << 53), Arc::new(kept));
        all.insert(id, kept.clone());
        let (all, room) = (self.0.clone(), room.clone());
        spawn(async move {
            let make = |view: &_| -> wade_rooms::Result<_> {
                Ok(likely_answer(view).and_then(|text| Primer::of(text).ok()))
            };
            kept.primer.set(room.read(make).await.ok().flatten().map(Arc::new)).ok();
            time::sleep_until(kept.since + KEPT_FOR).await;
            all.lock().remove(&id);
        });
        Some(id)
    }

    /// The one that a `send_join` for `room` names, if we still have it.
    pub(super) fn named_by(&self, request: &Incoming, room: &RoomId) -> Option<Arc<Primer>> {
        let mut pairs =
            request.http().uri().query()?.split('&').filter_map(|it| it.split_once('='));
        let (_, id) = pairs.find(|&(name, _)| name == PARAMETER)?;
        self.find(id).filter(|kept| kept.room == room)?.primer.get()?.clone()
    }

    fn find(&self, id: &str) -> Option<Arc<Kept>> {
        self.0.lock().get(&id.parse().ok()?).cloned()
    }
}

pub(crate) async fn primer(
    primers: Primers,
    _: Anyone,
    Request { id, .. }: Request,
) -> wade_http::Result<Response> {
    let missing = || MatrixError::not_found("No such primer is held here");
    let kept = primers.find(&id).ok_or_else(missing)?;
    let primer = kept.primer.wait().await.as_ref().ok_or_else(missing)?;
    Ok(Response { sealed: primer.sealed.clone() })
}
