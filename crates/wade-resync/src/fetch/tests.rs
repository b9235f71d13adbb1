mod driver;
mod missing_events;
mod state;

use ruma::{OwnedEventId, OwnedServerName};

use super::Sources;

fn server(name: &str) -> OwnedServerName {
    name.try_into().unwrap()
}

fn event(name: &str) -> OwnedEventId {
    format!("${name}").try_into().unwrap()
}

/// A room that was joined through `via`, with these `members` beside.
fn sources(via: &[&str], members: &[&str]) -> Sources {
    let mut sources = Sources::starting_at(0, via.iter().copied().map(server).collect());
    sources.list(Vec::from_iter(members.iter().copied().map(server)).iter());
    sources
}
