//! Working out what a redaction has stripped from power levels.
//!
//! It strips `notifications`, and before room version 11 `invite`. A later change then seems to add
//! those, and a redacted change to remove them, which its sender may lack the rank to do. But a change
//! usually keeps them, and the content hash survives redaction. So we put the other event's fields in,
//! and the hash proves whether that is what was sent.
//!
//! It does not prove that this was allowed. Anybody can hash one content and send only its redacted form.
//! Where the hash does not settle it, a witness may [vouch](Pdu::vouched_for) for the stripped fields.

use std::sync::Arc;

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, Int,
    events::TimelineEventType,
    state_res::events::{RoomPowerLevelsEvent, RoomPowerLevelsIntField},
};

use super::{AuthEvents, subject::Subject};
use crate::{Event, Pdu, RoomVersion};

/// What is tried for a field that the change may have altered, beside its absence.
const USUAL_LEVELS: [u8; 3] = [0, 50, 100];

impl AuthEvents {
    /// Whether `pdu` is a change of the levels that is allowed with both events as they were sent.
    pub(super) fn allow_once_restored(&self, version: RoomVersion, pdu: &Pdu) -> bool {
        let replaced = self.find(&TimelineEventType::RoomPowerLevels, "");
        let Some(replaced) = replaced.filter(|it| it.slot() == pdu.slot()) else { return false };
        let with_levels = |levels| {
            let levels = Arc::new(Event::new(replaced.index, levels, replaced.auth.clone()));
            let others = self.iter().filter(|it| it.index != replaced.index).cloned();
            Self::from_iter(others.chain([levels]))
        };
        let is_stripped = |levels: &Pdu| levels.intact_with(CanonicalJsonObject::new()).is_none();
        if pdu.is_vouched_for() && (is_stripped(replaced) || is_stripped(pdu)) {
            let rest = with_levels(replaced.redacted(version));
            rest.check_as_sent(version, &pdu.redacted(version)).is_ok()
        } else if let Some(sent) = restored(version, replaced, pdu) {
            self.sender_outranks_stripped(version, &sent)
                && with_levels(sent).check_as_sent(version, pdu).is_ok()
        } else if let Some(sent) = restored(version, pdu, replaced) {
            // What follows goes by the redacted form, so its sender must be able to bring that about.
            self.check_as_sent(version, &sent).is_ok()
                && with_levels(sent).may_send_redactions(version, pdu.sender())
        } else {
            false
        }
    }

    /// Whether the sender of `levels` had the rank to set what a redaction strips from them. Their
    /// own level there is no higher than it was before.
    fn sender_outranks_stripped(&self, version: RoomVersion, levels: &Pdu) -> bool {
        let (rules, power) =
            (&version.rules().authorization, self.power_of(version, levels.sender()));
        let levels = RoomPowerLevelsEvent::new(Subject::new(levels));
        let invite = levels.get_as_int(RoomPowerLevelsIntField::Invite, rules);
        let (Ok(invite), Ok(notifications)) = (invite, levels.notifications(rules)) else {
            return false;
        };
        let stripped = invite.filter(|_| !version.rules().redaction.keep_room_power_levels_invite);
        let notifications = notifications.into_iter().flat_map(|it| it.into_values());
        stripped.into_iter().chain(notifications).all(|level| power >= level)
    }
}

fn strippable_fields(version: RoomVersion, levels: &Pdu) -> CanonicalJsonObject {
    let [mut all, kept] = [levels, &levels.redacted(version)]
        .map(|it| it.content_object().to_tree().unwrap_or_default());
    all.retain(|name, _| !kept.contains_key(name));
    all
}

/// `levels` as they were sent, if they are redacted and had the strippable fields of `other`, or those
/// but for one usual value.
fn restored(version: RoomVersion, levels: &Pdu, other: &Pdu) -> Option<Pdu> {
    let fields = strippable_fields(version, other);
    if fields.is_empty()
        || !strippable_fields(version, levels).is_empty()
        || levels.intact_with(CanonicalJsonObject::new()).is_some()
    {
        return None;
    }
    let mut guesses = vec![fields.clone()];
    for name in ["invite", "notifications"] {
        let mut guess = fields.clone();
        guess.remove(name);
        guesses.push(guess.clone());
        for level in USUAL_LEVELS.map(|it| CanonicalJsonValue::Integer(Int::from(it))) {
            let value = match name {
                "invite" => level,
                _ => CanonicalJsonValue::Object([("room".to_owned(), level)].into()),
            };
            guess.insert(name.to_owned(), value);
            guesses.push(guess.clone());
        }
    }
    guesses.into_iter().find_map(|guess| levels.intact_with(guess))
}
