//! The moderators of a room whose list of members a browser is refused (ruling 7). A client that loads
//! lazily would otherwise list only those who happen to speak.

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Prefix, Slot, State};
use wade_rooms::Result;

use super::room::Window;

const MOST_SENT: usize = 200;

/// The most powerful first, if the room has just become a crowd or `is_due`. There are none in a smaller room, or
/// while the state is partial.
pub(super) fn of_a_crowd(window: &Window, is_due: bool) -> Result<Vec<Slot>> {
    let view = &window.viewer.view;
    let (Some(crowd), Some(state)) = (window.ask.crowd_above, window.end.state.full()) else {
        return Ok(Vec::new());
    };
    let before = window.start.followed().map(|start| start.state.known()).filter(|_| !is_due);
    // A browser's list has the banned too.
    let is_crowd = |state: State| state.tally(view, Prefix::MEMBERS).map(|it| it.entries > crowd);
    if before == Some(state.state())
        || !is_crowd(state.state())?
        || before.map_or(Ok(false), is_crowd)?
    {
        return Ok(Vec::new());
    }
    let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
    let levels = slots.into_iter().filter_map(|slot| state.state().event(view, slot).transpose());
    let moderators = levels.collect::<Result<AuthEvents>>()?.moderators(view.version());
    Ok(moderators.iter().take(MOST_SENT).map(|user| Slot::member(user)).collect())
}
