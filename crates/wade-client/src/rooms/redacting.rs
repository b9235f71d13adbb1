//! What one of our users may redact. Other servers apply any redaction of ours to any of our users'
//! events, so only we can stop one of them from redacting another.

use ruma::{EventId, OwnedEventId, events::StateEventType};
use wade_federation::Remote;
use wade_graph::{Draft, Slot};
use wade_http::{MatrixError, Result};
use wade_rooms::{ClientTransaction, Room, SendCondition, View};

use super::{StateWait, texts};
use crate::suspension;

/// A user who `is_suspended` may redact only their own events.
pub(super) async fn send(
    (state_wait, remote): (StateWait, &Remote),
    room: &Room,
    draft: Draft,
    transaction: ClientTransaction,
    is_suspended: bool,
) -> Result<OwnedEventId> {
    let (target, asked) = (target_of(&draft)?.to_owned(), draft.clone());
    let read = room.read(move |view| -> Result<_> {
        check_redaction(view, &asked)?;
        let sender = view.find(target_of(&asked)?)?.map(|it| it.sender().to_owned());
        let needs_sender = is_suspended || !view.allows_redaction(&asked)?;
        let is_in_doubt = sender.is_none() && needs_sender && view.is_joined(&asked.sender)?;
        Ok((sender, is_in_doubt, repeat_before(view, asked)?))
    });
    let (mut sender, is_in_doubt, repeat) = read.await?;
    // It may have expired here, or be from before a lost disk, and others still show it.
    if is_in_doubt {
        sender = remote.sender_of(room, &target).await?;
    }
    let is_own = sender.as_ref() == Some(&draft.sender);
    if is_suspended && !is_own {
        return Err(suspension::refusal());
    }
    let checked = &room.provided(SendCondition::MayRedact);
    if let Some(repeat) = repeat {
        state_wait.send(checked, repeat, None).await?;
    }
    state_wait.send(if is_own { room } else { checked }, draft, Some(transaction)).await
}

fn target_of(redaction: &Draft) -> Result<&EventId> {
    let target = redaction.content.get("redacts").and_then(|id| id.as_str()?.try_into().ok());
    target.ok_or_else(|| MatrixError::bad_json("`redacts` must be an event ID"))
}

/// Before room version 11, a redaction loses its target together with its reason, and a server that has
/// missed it could never apply it. So if `draft` takes such a reason back, this repeats the redaction without one.
fn repeat_before(view: &View, draft: Draft) -> Result<Option<Draft>> {
    let version = view.version();
    let Some(first) = view.find(target_of(&draft)?)? else { return Ok(None) };
    let first = view.shown(first)?.event;
    let Some(target) = first.redacts(version) else { return Ok(None) };
    let repeat = Draft { content: texts([("redacts", Some(target.into()))]), ..draft.clone() };
    let is_needed = !version.rules().redaction.content_field_redacts
        && first.content().get() != "{}"
        && view.is_for_clients(&first)?;
    let is_allowed = view.allows_redaction(&draft)? && view.allows_redaction(&repeat)?;
    Ok((is_needed && is_allowed && check_redaction(view, &repeat).is_ok()).then_some(repeat))
}

fn check_redaction(view: &View, draft: &Draft) -> Result<()> {
    let target = view.find(target_of(draft)?)?;
    // To most servers a redacted ACL allows nobody, so they would never take the event that replaces it.
    if target.as_ref().is_some_and(|it| it.slot() == Some(Slot::of(StateEventType::RoomServerAcl)))
    {
        return Err(MatrixError::forbidden(
            "A server ACL cannot be redacted. Set a new one instead",
        ));
    }
    Ok(())
}
