//! Taking out of a saved transaction what may no longer be shown. Everything here blocks.
//!
//! A transaction can wait for days. Nothing is added to it, so it keeps its ID: a service that has had
//! it, and ignores the repeat, misses nothing.

use std::sync::Arc;

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use wade_graph::Event;
use wade_rooms::{Result, View};
use wade_store::{Batch, Error, Store};

use super::{
    Sources,
    events::{self, Fields, INVITE_ROOM_STATE},
    transaction::raw,
};
use crate::Appservice;

/// `None` if `body` is right as it is. Without the service's registration, only redactions count.
pub(super) fn revised(
    appservice: Option<&Appservice>,
    sources: &Sources,
    body: &str,
) -> Result<Option<String>> {
    let mut body: Fields = serde_json::from_str(body).map_err(Error::damaged)?;
    let mut has_changed = false;
    for list in ["events", "de.sorunome.msc2409.to_device"] {
        let Some(mut items) = field::<Vec<Fields>>(&body, list) else { continue };
        let count = items.len();
        items.retain(|item| appservice.is_none_or(|it| !is_denied(it, sources, item)));
        has_changed |= items.len() < count;
        for item in &mut items {
            let room = field::<OwnedRoomId>(item, "room_id");
            if let Some(room) = room.and_then(|id| sources.rooms.get(&id)) {
                has_changed |= apply_redactions(sources, &room.view(), item)?;
            }
        }
        body.insert(list.to_owned(), raw(&items));
    }
    Ok(has_changed.then(|| raw(&body).to_string()))
}

/// A feed revises only the transaction that it is about to send, and a service that is not registered has no feed.
pub(crate) fn redact_backlogs(store: &Store, sources: &Sources) -> Result<()> {
    for (id, _) in store.appservices()? {
        let (saved, mut batch) = (store.appservice_progress(&id)?, Batch::default());
        for mut transaction in saved.unacknowledged.into_iter().chain(saved.put_aside) {
            if let Some(body) = revised(None, sources, &transaction.body)? {
                transaction.body = body;
                batch.amend_appservice_transaction(&id, &transaction);
            }
        }
        if !batch.is_empty() {
            store.commit_blocking(batch)?;
        }
    }
    Ok(())
}

fn is_denied(appservice: &Appservice, sources: &Sources, item: &Fields) -> bool {
    let invites_its_user = || {
        let membership = field(item, "content").and_then(|it| field::<String>(&it, "membership"));
        membership.is_some_and(|it| it == "invite")
            && field::<OwnedUserId>(item, "state_key").is_some_and(|it| appservice.has_user(&it))
    };
    field::<OwnedUserId>(item, "sender").is_some_and(|it| !sources.servers.allows(it.server_name()))
        && (!item.contains_key("state_key") || invites_its_user())
}

/// Redacts an event, and what it quotes of others. Says whether that has changed anything.
fn apply_redactions(sources: &Sources, view: &View, item: &mut Fields) -> Result<bool> {
    let Some(event) = find(view, item, "event_id")? else { return Ok(false) };
    let mut unsigned: Fields = field(item, "unsigned").unwrap_or_default();
    let mut has_changed = false;

    if view.shown(event.clone())?.redacted_because.is_some() {
        let now = events::fields(&(sources.present)(view, event.clone())?);
        if words(&now) != words(item) {
            unsigned.extend(field::<Fields>(&now, "unsigned").unwrap_or_default());
            (*item, has_changed) = (now, true);
        }
    }
    if let Some(replaced) = find(view, &unsigned, "replaces_state")? {
        let shown = view.shown(replaced)?;
        has_changed |= shown.redacted_because.is_some()
            && replace(&mut unsigned, "prev_content", shown.event.content());
    }
    if let Some(mut preview) = field::<Vec<Fields>>(&unsigned, INVITE_ROOM_STATE) {
        let state = view.log_entry(event.index)?.map_or(view.status().state, |it| it.state);
        for quoted in view.preview(state)? {
            let (kind, time) = (quoted.type_name().to_owned(), quoted.origin_server_ts());
            let is_it = |it: &&mut Fields| {
                field(it, "type").as_ref() == Some(&kind)
                    && field(it, "origin_server_ts") == Some(time)
            };
            let shown = view.shown(quoted)?;
            if let Some(copy) =
                preview.iter_mut().find(is_it).filter(|_| shown.redacted_because.is_some())
            {
                has_changed |= replace(copy, "content", shown.event.content());
            }
        }
        unsigned.insert(INVITE_ROOM_STATE.to_owned(), raw(&preview));
    }
    if has_changed {
        item.insert("unsigned".to_owned(), raw(&unsigned));
    }
    Ok(has_changed)
}

/// The content of an event, and that of its redaction, whose reason can be redacted too.
fn words(event: &Fields) -> [Option<String>; 2] {
    let because = field(event, "unsigned").and_then(|it| field::<Fields>(&it, "redacted_because"));
    [Some(event), because.as_ref()].map(|it| Some(it?.get("content")?.get().to_owned()))
}

/// The event whose ID is in a field.
fn find(view: &View, object: &Fields, name: &str) -> Result<Option<Arc<Event>>> {
    field::<OwnedEventId>(object, name).map_or(Ok(None), |id| view.find(&id))
}

fn field<T: DeserializeOwned>(object: &Fields, name: &str) -> Option<T> {
    serde_json::from_str(object.get(name)?.get()).ok()
}

/// Says whether the field had another value.
fn replace(object: &mut Fields, name: &str, value: &RawValue) -> bool {
    object.insert(name.to_owned(), value.to_owned()).is_none_or(|old| old.get() != value.get())
}
