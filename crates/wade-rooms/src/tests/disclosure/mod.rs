//! What other servers are given while the state is partial, and what no client is given.
//! This module has the steps that such tests share.

mod closed_rooms;
mod disputed_restrictions;
mod forged_levels;
mod gate;
mod hidden_removals;
mod keyless_changes;
mod listed_servers;
mod loopholes;
mod pending_bans;
mod seeming_out;
mod stale_residents;
mod without_a_state;

use std::time::Duration;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, owned_server_name};
use serde_json::json;
use wade_graph::{Body, Verified};
use wade_store::{Limits, Sqlite, Store, rooms::ClientTransaction};

use super::{
    latecomers::{ADA, room},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Display, LogIndex, Members};

const LATE: &str = "@late:later";

/// Ada has joined a room whose history is for the joined only, and its resident has listed the servers.
pub(super) fn partial_room() -> (Model, Server) {
    let mut model = room();
    let visibility = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), visibility));
    joined_partially(model)
}

pub(super) fn joined_partially(mut model: Model) -> (Model, Server) {
    let join = model.add(member(ADA, ADA, "join"));
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap().within(Limits::TINY);
    let mut server = Server::new(&store, "newcomer", &model);
    let mut state = model[&join].before.clone();
    state.retain(|(kind, key), _| kind.to_string() != "m.room.member" || key == ADA);
    let state = server.make_state(&model, &state);
    let members = Members::Omitted {
        servers_in_room: [owned_server_name!("rogue")].into(),
        unverified: [].into(),
        has_only_settings: false,
    };
    let join = model[&join].event.clone();
    let via = vec![owned_server_name!("linked")];
    server.engine.join(join, owned_server_name!("hub"), via, state, members).unwrap();
    server.run();
    (model, server)
}

fn now(model: &mut Model) -> MilliSecondsSinceUnixEpoch {
    model.clock += 10;
    MilliSecondsSinceUnixEpoch(model.clock.into())
}

/// Ada's client sends a message.
pub(super) fn ada_says(model: &mut Model, server: &mut Server) -> OwnedEventId {
    let (user, device, id) = (ADA.try_into().unwrap(), "PHONE".into(), "1".into());
    let transaction = ClientTransaction { user, device, scope: "send".to_owned(), id };
    let id = server.engine.send(&message(ADA, "A secret"), Some(transaction), now(model)).unwrap();
    server.run();
    let event = server.view().find(&id).unwrap().unwrap();
    model.adopt(Verified::from_storage(event.pdu.clone(), Body::Intact))
}

pub(super) fn is_given(server: &Server, to: &str, id: &OwnedEventId) -> bool {
    server.view().find_copy_for(to.try_into().unwrap(), id).unwrap().is_some()
}

/// Has the pending events from `first` to `last` shown without their states.
pub(super) fn show_early(server: &mut Server, first: &OwnedEventId, last: &OwnedEventId) {
    server.engine.told().report_denied(first).unwrap();
    server.run();
    server.wait_for(Duration::from_mins(1));
    assert!(server.shown(Display::Live).contains(last));
}

/// Whether `to` would get the content of `id` by a push, and by gossip.
pub(super) fn is_sent(server: &Server, to: &str, id: &OwnedEventId) -> [bool; 2] {
    let (view, to) = (server.view(), to.try_into().unwrap());
    let pushed = view.news(view.find(id).unwrap().unwrap()).unwrap();
    let end = view.status().log_end;
    let gossiped = view.to_pass_on(LogIndex::start_of(1)..end, |it| it.id() == id).unwrap();
    [Some(&pushed), gossiped.first()].map(|news| {
        news.is_some_and(|news| {
            news.for_member(&view.status().destinations, &view.status().acl, to).is_some()
                || view.news_for(to, news).unwrap().is_some()
        })
    })
}
