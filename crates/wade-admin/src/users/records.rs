//! What the server keeps about one user.

use serde_json::{Value, json};
use wade_http::{Incoming, Json, Result};
use wade_store::{Store, StreamPosition};

use super::named;
use crate::admin::Admin;

pub(crate) async fn memberships(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    let user = named(&store, &request).await?.user_id;
    let records = store.read(move |store| store.memberships(&user)).await?.into_iter();
    let by_room = records.map(|it| (it.room_id.to_string(), it.membership.as_str()));
    Ok(Json(json!({ "memberships": Value::from_iter(by_room) })))
}

pub(crate) async fn pushers(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    let user = named(&store, &request).await?.user_id;
    let records = store.read(move |store| store.pushers(&user)).await?;
    let pushers: Vec<Value> =
        records.iter().flat_map(|it| serde_json::from_str(&it.json)).collect();
    Ok(Json(json!({ "total": pushers.len(), "pushers": pushers })))
}

pub(crate) async fn account_data(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    let user = named(&store, &request).await?.user_id;
    let mut all = json!({ "global": {}, "rooms": {} });
    for record in store.read(move |it| it.account_data_since(&user, StreamPosition(0))).await? {
        let scope = match &record.room_id {
            Some(room) => &mut all["rooms"][room.as_str()],
            None => &mut all["global"],
        };
        scope[record.event_type] = serde_json::from_str(record.content.get()).unwrap_or_default();
    }
    Ok(Json(json!({ "account_data": all })))
}
