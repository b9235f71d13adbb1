//! The rooms that two users are both in.

use ruma::OwnedUserId;
use serde::Deserialize;
use serde_json::{Value, json};
use wade_graph::{Lookup, Membership, Slot};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::Rooms;

use super::Memberships;
use crate::session::Session;

#[derive(Deserialize)]
struct Query {
    user_id: OwnedUserId,
    from: Option<String>,
}

/// The answer is flagged if it rests on a partial state, which may omit the other user.
pub(crate) async fn mutual_rooms(
    (memberships, rooms): (Memberships, Rooms),
    session: Session,
    request: Incoming,
) -> Result<Json<Value>> {
    let Query { user_id: other, from } = request.query()?;
    if other == session.user_id {
        return Err(MatrixError::invalid_param("Name another user than yourself"));
    } else if from.is_some() {
        return Err(MatrixError::invalid_param("There is only one page"));
    }
    let (slot, mut joined, mut answer) = (Slot::member(&other), Vec::new(), json!({}));
    for id in memberships.joined_rooms(&session.user_id).await? {
        let Some(room) = rooms.get(&id).filter(|it| !it.is_held(&session.user_id)) else {
            continue;
        };
        let state = room.status().state;
        if let Lookup::Found(entry) = room.read(move |view| view.lookup(state, slot)).await?
            && entry.membership == Some(Membership::Join)
        {
            joined.push(id);
        }
        if state.is_partial() {
            answer["org.riverbendcommons.partial_state"] = true.into();
        }
    }
    (answer["count"], answer["joined"]) = (joined.len().into(), json!(joined));
    Ok(Json(answer))
}
