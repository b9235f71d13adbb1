//! Who may read a message under history visibility. This module has the steps that such tests share.

mod after_a_removal;
mod branches;
mod shown_early;
mod unknown_states;

use ruma::{OwnedEventId, api::Direction};
use serde_json::json;

use super::{
    history_states::visibility,
    latecomers::{ADA, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Display, LogIndex};

/// The room's history is opened while, on another branch, two things are said in confidence: one
/// before the opening by depth, and one after it. Gives those two, and a later, open message.
fn an_opening_beside_secrets(model: &mut Model) -> ([OwnedEventId; 2], OwnedEventId) {
    model.add(visibility("joined"));
    chatter(model);
    let fork = model.heads();
    let first = model.add(message(FOUNDER, "between us"));
    chatter(model);
    let second = model.add(message(FOUNDER, "still between us"));
    let aside = model.add_after(message(FOUNDER, "over here"), &fork, &[]);
    model.add_after(visibility("shared"), &[aside], &[]);
    ([first, second], model.add(message(FOUNDER, "hello, world")))
}

pub(super) fn seen_by_ada(server: &Server) -> Vec<OwnedEventId> {
    let view = server.view();
    let all = view.log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, Display::Quiet, 1000);
    let may_see = |entry: &_| view.user_may_see(ADA.try_into().unwrap(), LogIndex::MAX, entry);
    let seen = all.unwrap().into_iter().filter(|entry| may_see(entry).unwrap());
    seen.map(|entry| entry.event.id().to_owned()).collect()
}

pub(super) const DEE: &str = "@dee:newcomer";

/// Ada's server has full state, in a room whose history is for those who were joined.
pub(super) fn among_members() -> (Server, Model) {
    let mut model = room();
    let content = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), content));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add(member("@bo:far", "@bo:far", "join"));
    server.push(&model, &join);
    (server, model)
}

pub(super) fn may_read(server: &Server, user: &str, id: &OwnedEventId) -> bool {
    let view = server.view();
    let entry = view.log_entry(view.find(id).unwrap().unwrap().index).unwrap();
    entry.is_some_and(|it| view.user_may_see(user.try_into().unwrap(), LogIndex::MAX, &it).unwrap())
}
