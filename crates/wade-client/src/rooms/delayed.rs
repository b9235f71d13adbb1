//! The endpoints of delayed events, as the specification has them and as clients know them from MSC4140.

use http::StatusCode;
use ruma::{
    TransactionId, UInt,
    api::client::{
        message::send_message_event::v3 as send_message, state::send_state_event::v3 as send_state,
    },
    events::TimelineEventType,
};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use sha2::{Digest, Sha256};
use wade_federation::AUTHORISER;
use wade_graph::Membership;
use wade_http::{Anyone, Incoming, Json, MatrixError, Result};
use wade_limits::users::LONGEST_DELAY_MS;
use wade_rooms::{Error, Rooms};
use wade_store::{Store, delayed_events::DelayedEvent};

use super::{
    find,
    scheduler::{Scheduler, draft_of, now},
    send::{self, MessageParts, StateParts},
};
use crate::{session::Session, suspension};

type Parts = (Scheduler, Rooms);

#[derive(Deserialize)]
struct Wish {
    delay_ms: u64,
    state_key: Option<String>,
    content: Box<RawValue>,
}

/// What a client may add to the query of an ordinary send, or to a [`Wish`].
#[derive(Deserialize)]
struct Extras {
    #[serde(alias = "org.matrix.msc4140.delay")]
    delay: Option<u64>,
    #[serde(alias = "org.matrix.msc4354.sticky_duration_ms")]
    sticky_duration_ms: Option<u64>,
}

impl Extras {
    fn sticky_for(&self, state_key: Option<&str>) -> Result<Option<u64>> {
        match (self.sticky_duration_ms, state_key) {
            (Some(0), _) => Err(MatrixError::invalid_param("The sticky duration must be over 0")),
            (Some(_), Some(_)) => Err(MatrixError::invalid_param("State cannot be sticky")),
            (duration, _) => Ok(duration.map(|ms| UInt::new_saturating(ms).into())),
        }
    }
}

pub(crate) async fn schedule(
    parts: Parts,
    session: Session,
    request: Incoming,
) -> Result<Json<Value>> {
    add(parts, session, &request, &request.path_args()[2], request.json()?, request.json()?).await
}

pub(crate) async fn send_or_schedule_message(
    (at_once, later): (MessageParts, Parts),
    session: Session,
    request: send_message::Request,
    raw: Incoming,
) -> Result<Json<Value>> {
    let extras: Extras = raw.query()?;
    let Some(delay_ms) = extras.delay else {
        let sent = send::send_message(at_once, session, request, raw, extras.sticky_for(None)?);
        return Ok(Json(json!({ "event_id": sent.await?.event_id })));
    };
    let wish = Wish { delay_ms, state_key: None, content: request.body.into_json() };
    add(later, session, &raw, request.txn_id.as_str(), wish, extras).await
}

pub(crate) async fn send_or_schedule_state(
    (at_once, later): (StateParts, Parts),
    session: Session,
    request: send_state::Request,
    raw: Incoming,
) -> Result<Json<Value>> {
    let extras: Extras = raw.query()?;
    extras.sticky_for(Some(&request.state_key))?;
    let Some(delay_ms) = extras.delay else {
        return Ok(Json(
            json!({ "event_id": send::send_state(at_once, session, request, raw).await?.event_id }),
        ));
    };
    let wish =
        Wish { delay_ms, state_key: Some(request.state_key), content: request.body.into_json() };
    add(later, session, &raw, TransactionId::new().as_str(), wish, extras).await
}

async fn add(
    (scheduler, rooms): Parts,
    session: Session,
    request: &Incoming,
    transaction: &str,
    Wish { delay_ms: delay, state_key, content }: Wish,
    extras: Extras,
) -> Result<Json<Value>> {
    if session.is_suspended {
        return Err(suspension::refusal());
    } else if delay == 0 {
        return Err(MatrixError::invalid_param("The delay must be over 0"));
    } else if delay > LONGEST_DELAY_MS {
        return Err(MatrixError::bad_request(
            "M_DELAY_TOO_LARGE",
            format!("The delay may be {LONGEST_DELAY_MS} ms at most"),
        ));
    }
    let (sender, room_id, kind) =
        (session.user_id.clone(), request.path_arg(0)?, request.path_arg(1)?);
    let scope = scheduler.transaction_scope(&sender, &session.device_id).await?;
    let made_by = json!([sender, scope, room_id, kind, transaction]);
    let id = hex::encode(&Sha256::digest(made_by.to_string())[..16]);
    // A repeat is answered even if the event could no longer be sent.
    if let Some(id) = scheduler.made_by(&sender, &id).await? {
        return Ok(Json(json!({ "delay_id": id })));
    }
    let event = DelayedEvent {
        id,
        sender,
        room_id,
        kind,
        sticky_for: extras.sticky_for(state_key.as_deref())?,
        state_key,
        content,
        delay,
        since: now(),
        outcome: None,
    };
    check(&rooms, &event).await?;
    scheduler.check_relation(&find(&rooms, &event.room_id).await?, &event).await?;
    Ok(Json(json!({ "delay_id": scheduler.add(event, &session).await? })))
}

/// Refuses what could not be sent now, and what takes more than sending.
async fn check(rooms: &Rooms, event: &DelayedEvent) -> Result<()> {
    let draft = draft_of(event)?;
    if draft.state_key.is_some() {
        send::check_state(&draft)?;
    }
    let is_exit = matches!(draft.stated_membership(), Some(Membership::Leave | Membership::Ban))
        && !draft.content.contains_key(AUTHORISER);
    if draft.kind == TimelineEventType::RoomCanonicalAlias
        || draft.kind == TimelineEventType::RoomMember && !is_exit
    {
        return Err(MatrixError::forbidden("Joins, invites, knocks and aliases cannot be delayed"));
    }
    match find(rooms, &event.room_id).await?.build(draft).await {
        Ok(_) | Err(Error::PartialState | Error::CatchingUp) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

pub(crate) async fn get(
    scheduler: Scheduler,
    session: Session,
    request: Incoming,
) -> Result<Json<Value>> {
    Ok(Json(describe(scheduler.get_own(&session.user_id, &request.path_args()[0]).await?)))
}

/// Those that are scheduled, with the names that their times had in MSC4140 too.
pub(crate) async fn list(store: Store, session: Session, _: Incoming) -> Result<Json<Value>> {
    store
        .read(move |store| {
            let mut all = Vec::new();
            for (id, _) in store.scheduled_by(&session.user_id)? {
                let Some(mut event) = store.delayed_event(&id)?.map(describe) else { continue };
                (event["delay"], event["running_since"]) =
                    (event["delay_ms"].clone(), event["delayed_since_ts"].clone());
                all.push(event);
            }
            Ok(Json(json!({ "delayed_events": all })))
        })
        .await
}

pub(crate) async fn act(
    scheduler: Scheduler,
    session: Session,
    request: Incoming,
) -> Result<Json<Value>> {
    let action = match request.path_args().get(1) {
        Some(in_path) => json!(in_path),
        None => request.json::<Value>()?["action"].clone(),
    };
    if session.is_suspended && action != "cancel" {
        return Err(suspension::refusal());
    }
    let action = serde_json::from_value(action).map_err(MatrixError::invalid_param)?;
    answer(&request, scheduler.act(&session.user_id, &request.path_args()[0], action).await)
}

/// In MSC4140 the ID is proof enough. A caller gives it to lk-jwt-service, which has no access token,
/// and which restarts their leave for as long as they are connected to LiveKit.
pub(crate) async fn act_by_id(
    scheduler: Scheduler,
    _: Anyone,
    request: Incoming,
) -> Result<Json<Value>> {
    let action = json!(request.http().uri().path().rsplit('/').next());
    let action = serde_json::from_value(action).map_err(MatrixError::invalid_param)?;
    answer(&request, scheduler.act_by_id(&request.path_args()[0], action).await)
}

fn answer(request: &Incoming, outcome: Result<()>) -> Result<Json<Value>> {
    match outcome {
        // Element Call joins again only if it is told so in the earlier way.
        Err(error)
            if error.status() == StatusCode::CONFLICT
                && request.http().uri().path().contains("/unstable/") =>
        {
            Err(MatrixError::not_found(error.message()))
        }
        outcome => outcome.map(|()| Json(json!({}))),
    }
}

fn describe(event: DelayedEvent) -> Value {
    let fields = [
        ("delay_id", json!(event.id)),
        ("room_id", json!(event.room_id)),
        ("type", json!(event.kind)),
        ("state_key", json!(event.state_key)),
        ("content", json!(event.content)),
        ("delay_ms", json!(event.delay)),
        ("sticky_duration_ms", json!(event.sticky_for)),
        ("delayed_since_ts", json!(event.since)),
        ("finalised", json!(event.outcome)),
    ];
    fields.into_iter().filter(|(_, value)| !value.is_null()).collect()
}
