//! Open bugs. Each test asserts the right behaviour, and is expected to fail in one particular way.
//! Once it passes, move it among the ordinary tests and delete the README's line.

mod history;
mod loss;
mod privacy;
mod state;
mod timeline;
mod waits;

use ruma::OwnedEventId;

use super::{history_states::visibility, server::Server};

fn is_rejected(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.meta(view.find(id).unwrap().unwrap().index).unwrap().is_rejected()
}
