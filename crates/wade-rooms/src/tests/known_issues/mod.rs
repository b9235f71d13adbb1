//! Open bugs. Each test asserts the right behaviour, and is expected to fail in one particular way.
//! Once it passes, move it among the ordinary tests and delete the README's line.

mod loss;
mod privacy;
mod state;
mod timeline;
mod waits;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{
    model::{FOUNDER, Model, draft},
    server::Server,
};
use crate::{History, full_state::full};

fn visibility(to: &str) -> Draft {
    draft(FOUNDER, "m.room.history_visibility", Some(""), json!({"history_visibility": to}))
}

/// Takes in a page of history from a peer that tells every state but those before the `denied`.
fn read_page(server: &mut Server, model: &Model, page: &[OwnedEventId], denied: &[OwnedEventId]) {
    server.store_outliers(model, page.to_vec());
    let mut history = History { events: page.to_vec(), ..History::default() };
    while let Some((id, _)) = server.engine.backfill(1, &history).unwrap().needs_state {
        let state = (!denied.contains(&id)).then(|| server.make_state(model, &model[&id].before));
        assert!(history.states.insert(id, state.map(full)).is_none(), "it asks for ever");
    }
    server.run();
}

fn is_rejected(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.meta(view.find(id).unwrap().unwrap().index).unwrap().is_rejected()
}
