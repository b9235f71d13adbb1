//! Sending messages, redactions and state.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedTransactionId, OwnedUserId,
    api::client::{
        message::send_message_event::v3 as send_message, redact::redact_event::v3 as redact,
        state::send_state_event::v3 as send_state,
    },
    events::{StateEventType, TimelineEventType},
};
use wade_federation::Remote;
use wade_graph::{AuthEvents, Draft, Graph, Membership, ServerAcl, Slot};
use wade_http::{Incoming, MatrixError, Result};
use wade_index::Indexer;
use wade_rooms::{ClientTransaction, Room, Rooms, View};

use super::{
    Aliases, Invites, Memberships, Notices, StateWait, content_from, find, redacting, relations,
    texts,
};
use crate::session::Session;

/// Other servers refuse an event that is dated past the validity of our key, and everything after it
/// would then wait for it.
const MAX_MS_AHEAD: u64 = 3_600_000;

pub(super) type MessageParts = (Rooms, StateWait, Remote, Indexer);
pub(super) type StateParts = (Rooms, StateWait, Remote, Aliases, (Memberships, Notices, Invites));

pub(super) async fn send_message(
    (rooms, state_wait, remote, indexer): MessageParts,
    session: Session,
    request: send_message::Request,
    raw: Incoming,
    sticky_duration_ms: Option<u64>,
) -> Result<send_message::Response> {
    let transaction = transaction(&session, format!("send/{}", request.event_type), request.txn_id);
    // Redactions and changes of state need none, so that moderators can act in a room that is overloaded.
    let _place =
        rooms.get(&request.room_id).map(|it| it.place_to_send(&transaction)).transpose()?;
    let content = content_from(request.body.json())?;
    let kind = Draft::kind_named(&raw.path_args()[1]);
    let draft = Draft { sender: session.user_id.clone(), kind, state_key: None, content };
    let draft = draft.sticky_for(sticky_duration_ms);
    // A client with messages queued may not wait for the answer to its join, and would drop them.
    remote.arrival_in(&request.room_id).await;
    let room =
        state_wait.find_for_sender((&rooms, &remote), &request.room_id, &draft.sender).await?;
    let room = room.dated(date(&session, request.timestamp)?);
    relations::check_new(&indexer, &room, &draft, &transaction).await?;
    let sent = send((state_wait, &remote), &room, draft, transaction, session.is_suspended);
    Ok(send_message::Response::new(sent.await?))
}

pub(crate) async fn redact(
    (rooms, state_wait, remote): (Rooms, StateWait, Remote),
    session: Session,
    request: redact::Request,
) -> Result<redact::Response> {
    let room = find(&rooms, &request.room_id).await?;
    let transaction = transaction(&session, format!("redact/{}", request.event_id), request.txn_id);
    let draft = Draft {
        sender: session.user_id,
        kind: TimelineEventType::RoomRedaction,
        state_key: None,
        content: texts([("redacts", Some(request.event_id.into())), ("reason", request.reason)]),
    };
    let sent = send((state_wait, &remote), &room, draft, transaction, session.is_suspended);
    Ok(redact::Response::new(sent.await?))
}

pub(super) async fn send_state(
    (rooms, state_wait, remote, aliases, (memberships, notices, invites)): StateParts,
    session: Session,
    request: send_state::Request,
    raw: Incoming,
) -> Result<send_state::Response> {
    let date = date(&session, request.timestamp)?;
    let draft = Draft {
        sender: session.user_id.clone(),
        kind: Draft::kind_named(&raw.path_args()[1]),
        state_key: Some(request.state_key),
        content: content_from(request.body.json())?,
    };
    if draft.stated_membership() == Some(Membership::Invite) {
        invites.admit(&session, draft.state_key.iter().flat_map(|it| it.parse()).collect()).await?;
    }
    let is_own = draft.state_key.as_deref() == Some(draft.sender.as_str());
    if is_own
        && draft.stated_membership() == Some(Membership::Join)
        && let Some(join) = memberships.join_if_partial(&request.room_id, &draft).await?
    {
        return Ok(send_state::Response::new(join));
    }
    let room =
        state_wait.find_for_sender((&rooms, &remote), &request.room_id, &draft.sender).await?;
    let room = room.dated(date);
    check_state(&draft)?;
    if is_own && draft.stated_membership() == Some(Membership::Leave) {
        notices.check_may_leave(&draft.sender, room.id()).await?;
    }
    if draft.kind == TimelineEventType::RoomCanonicalAlias {
        aliases.check_canonical(&room, &draft).await?;
    }
    Ok(send_state::Response::new(match draft.kind {
        TimelineEventType::RoomMember => memberships.set(&room, draft).await?,
        TimelineEventType::RoomPowerLevels => {
            state_wait.require_joined(&room, &draft.sender).await?;
            let draft = room.read(|view| check_levels(view, &draft).map(|()| draft)).await?;
            state_wait.set_levels(&room, &remote, draft).await?
        }
        _ => state_wait.set_state(&room, draft).await?,
    }))
}

/// The time that an application service gives an event. As in Synapse, a user's is ignored.
fn date(
    session: &Session,
    asked: Option<MilliSecondsSinceUnixEpoch>,
) -> Result<Option<MilliSecondsSinceUnixEpoch>> {
    let asked = asked.filter(|_| session.appservice().is_some());
    let now = MilliSecondsSinceUnixEpoch::now().get();
    if asked.is_some_and(|asked| u64::from(asked.get().saturating_sub(now)) > MAX_MS_AHEAD) {
        return Err(MatrixError::invalid_param("`ts` is in the future"));
    }
    Ok(asked)
}

/// Refuses state that the authorization rules would let pass, or would refuse with a worse reason.
pub(super) fn check_state(draft: &Draft) -> Result<()> {
    let acl = || ServerAcl::from_content(&serde_json::json!(draft.content));
    match draft.kind {
        // No other server would ever take the event that undoes it.
        TimelineEventType::RoomServerAcl
            if draft.state_key.as_deref() == Some("")
                && !acl().allows(draft.sender.server_name()) =>
        {
            Err(MatrixError::bad_json("That ACL would shut out your own server"))
        }
        // It would pass by `check_redaction`, and still redact.
        TimelineEventType::RoomRedaction => Err(MatrixError::bad_json("A redaction is not state")),
        TimelineEventType::RoomCreate => Err(MatrixError::bad_json("A room is created only once")),
        _ => Ok(()),
    }
}

/// The rules would refuse this too, but as if the sender lacked the power, and nobody has it.
fn check_levels(view: &View, draft: &Draft) -> Result<()> {
    let create = [Slot::of(StateEventType::RoomCreate)];
    let create = AuthEvents::select(view, view.status().state, &create, &AuthEvents::default())?;
    let listed = draft.content.get("users").and_then(|users| users.as_object());
    let is_listed = |user: &OwnedUserId| listed.is_some_and(|all| all.contains_key(user.as_str()));
    if view.version().rules().authorization.explicitly_privilege_room_creators
        && create.creators(view.version()).iter().any(is_listed)
    {
        return Err(MatrixError::bad_json("A room's creators cannot be given a power level"));
    }
    Ok(())
}

fn transaction(session: &Session, scope: String, id: OwnedTransactionId) -> ClientTransaction {
    let Session { user_id: user, device_id: device, .. } = session.clone();
    ClientTransaction { user, device, scope, id }
}

/// A sender who `is_suspended` comes here only with a redaction.
pub(super) async fn send(
    parts @ (state_wait, _): (StateWait, &Remote),
    room: &Room,
    draft: Draft,
    transaction: ClientTransaction,
    is_suspended: bool,
) -> Result<OwnedEventId> {
    if draft.kind != TimelineEventType::RoomRedaction {
        return state_wait.send(room, draft, Some(transaction)).await;
    }
    // A repeat is answered even if its sender could no longer redact.
    match sent_under(room, transaction.clone()).await? {
        Some(id) => Ok(id),
        None => redacting::send(parts, room, draft, transaction, is_suspended).await,
    }
}

pub(super) async fn sent_under(
    room: &Room,
    transaction: ClientTransaction,
) -> Result<Option<OwnedEventId>> {
    room.read(move |view| {
        let index = view.store().event_of_transaction(view.number(), &transaction)?;
        index.map(|index| Ok(view.event(index)?.id().to_owned())).transpose()
    })
    .await
}
