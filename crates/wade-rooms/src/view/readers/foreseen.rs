//! Messages whose verdict and readers are plain before the writer has taken them in (journal/being-heard.md).

use std::collections::HashSet;

use ruma::{EventId, events::StateEventType};
use wade_graph::{AuthEvents, Body, RoomState, Slot, State, Verified};

use crate::{Result, View, our_join::known_state_after};

impl View {
    /// Whether the room will accept `messages`, and give each whole to every member that is not [held](crate::Status::holds_server).
    /// They are one user's, with parents first. If this is false, only taking them in can tell.
    ///
    /// The room must be open, and must have counted all that they build on. So they follow no removal and
    /// no setting that the present members do not reflect.
    pub fn will_give_to_every_member(&self, messages: &[Verified]) -> Result<bool> {
        let status = &self.status;
        let (Some(first), RoomState::Full(_)) = (messages.first(), status.state) else {
            return Ok(false);
        };
        if status.may_give_more()
            || status.awaits_witnesses
            || status.has_policy
            || self.cache.caches.erased_users.read().contains(first.sender())
            || !self.is_open()?
        {
            return Ok(false);
        }
        let [create, levels] =
            [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        let member = Slot::member(first.sender());
        let present =
            AuthEvents::select(self, status.state, &[create, levels, member], &Default::default())?;
        let mut earlier = HashSet::new();
        for message in messages {
            if message.sender() != first.sender() || !self.is_allowed_by(&present, message) {
                return Ok(false);
            }
            let mut follows_its_join = false;
            for parent in message.prev_events() {
                if earlier.contains(&**parent) {
                    follows_its_join = true;
                    continue;
                }
                let Some(state) = self.counted_state_after(parent)? else { return Ok(false) };
                let entry = |slot| Ok::<_, crate::Error>(state.get(self, slot)?.map(|it| it.event));
                let now = |slot| present.in_slot(slot).map(|it| it.index);
                let join = entry(member)?;
                if entry(levels)? != now(levels) || join.is_some() && join != now(member) {
                    return Ok(false);
                }
                follows_its_join |= join.is_some();
            }
            if !follows_its_join {
                return Ok(false);
            }
            earlier.insert(message.id());
        }
        Ok(true)
    }

    /// Whether `message` cites only these events, and they allow it.
    fn is_allowed_by(&self, present: &AuthEvents, message: &Verified) -> bool {
        let cites = |id| present.iter().any(|it| it.id() == id);
        let implied = usize::from(self.version().implied_create(self.id()).is_some());
        message.is_plain_message()
            && message.is_proven()
            && message.body() == Body::Intact
            && message.auth_events().len() + implied == present.iter().count()
            && message.auth_events().iter().all(|id| cites(&**id))
            && present.check_cited(self.version(), message).is_ok()
    }

    /// The state after an event of which our status takes account.
    fn counted_state_after(&self, id: &EventId) -> Result<Option<State>> {
        let Some(event) = self.find(id)? else { return Ok(None) };
        let basis = self.basis(&event)?;
        let has_counted =
            basis.meta.log_index < Some(self.status.log_end) && self.has_counted(&event, &basis)?;
        Ok(known_state_after(&basis.meta, self.row_of_join()).filter(|_| has_counted))
    }
}
