//! The moderators of a room whose list of members a browser is refused (ruling 7). A client that loads
//! lazily would otherwise list only those who happen to speak.

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Slot};
use wade_rooms::Result;

use super::room::Window;

const MOST_SENT: usize = 200;

/// The most powerful first. There are none in a smaller room, or while the state is partial.
pub(super) fn of_a_crowd(window: &Window) -> Result<Vec<Slot>> {
    let view = &window.viewer.view;
    let (Some(crowd), Some(state)) = (window.ask.crowd_above, window.end.state.full()) else {
        return Ok(Vec::new());
    };
    let counts = state.member_counts(view)?;
    if counts.joined + counts.invited <= crowd {
        return Ok(Vec::new());
    }
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let levels = slots.into_iter().filter_map(|slot| state.state().event(view, slot).transpose());
    let moderators = levels.collect::<Result<AuthEvents>>()?.moderators(view.version());
    Ok(moderators.iter().take(MOST_SENT).map(|user| Slot::member(user)).collect())
}
