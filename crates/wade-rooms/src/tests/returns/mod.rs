//! A server leaves a room and comes back. This module has the steps that such tests share.

mod earlier_participations;
mod late_invites;
mod sender_order;
mod shallow_joins;
mod unheard_leaves;

use ruma::OwnedEventId;
use wade_graph::Graph;

use super::{
    latecomers::{ada_joins, room},
    model::{FOUNDER, Model, member, message},
    server::Server,
};

const ADA: &str = "@ada:newcomer";
const BOB: &str = "@bob:newcomer";

pub(super) fn says(server: &mut Server, model: &mut Model, user: &str) -> OwnedEventId {
    server.send(model, message(user, "Hello")).unwrap()
}

pub(super) fn leaves(server: &mut Server, model: &mut Model, user: &str) -> OwnedEventId {
    server.send(model, member(user, user, "leave")).unwrap()
}

/// The founder kicks Ada, having heard no more than `heard`.
fn is_kicked(server: &mut Server, model: &mut Model, heard: &[OwnedEventId]) -> [OwnedEventId; 1] {
    let kick = model.add_after(member(FOUNDER, ADA, "leave"), heard, &[]);
    server.push(model, &kick);
    [kick]
}

/// Ada joins through a resident that has heard no more than `heard`.
pub(super) fn returns(
    server: &mut Server,
    model: &mut Model,
    heard: &[OwnedEventId],
) -> [OwnedEventId; 1] {
    let join = model.add_after(member(ADA, ADA, "join"), heard, &[]);
    server.join(model, &join);
    [join]
}

/// `user` joins through a resident that had heard no more than `heard`, once we have given it whatever
/// its template shows it to lack. `None` if it then refuses.
pub(super) fn returns_after_a_handover(
    (server, model): (&mut Server, &mut Model),
    user: &str,
    heard: &[OwnedEventId],
) -> Option<OwnedEventId> {
    let offered = model.sign_after(member(user, user, "join"), heard, &[]);
    let template = serde_json::from_str(offered.json().get()).unwrap();
    let missing =
        server.engine.outbox().missing_from_template(offered.sender(), &template).unwrap();
    let given = missing.into_iter().map(|it| server.view().event(it).unwrap().id().to_owned());
    let all = Vec::from_iter(given.chain(heard.iter().cloned()));
    let is_head = |it: &&OwnedEventId| all.iter().all(|id| id == *it || !descends(model, id, it));
    let heads = Vec::from_iter(all.iter().filter(is_head).cloned());
    let join = model.add_after(member(user, user, "join"), &heads, &[]);
    model[&join].accepted.then(|| server.join(model, &join)).map(|()| join)
}

pub(super) fn descends(model: &Model, later: &OwnedEventId, earlier: &OwnedEventId) -> bool {
    let mut parents = model[later].event.prev_events().iter();
    later == earlier || parents.any(|parent| descends(model, parent, earlier))
}

/// Ada is in the room with full state. With what everyone has heard so far.
pub(super) fn under_full_state() -> (Server, Model, Vec<OwnedEventId>) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = model.heads();
    (server, model, heard)
}

fn has_bob(server: &Server) -> bool {
    server.view().is_listed_as_joined(BOB.try_into().unwrap()).unwrap()
}
