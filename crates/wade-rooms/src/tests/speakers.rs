//! A message is judged from its sender's entry in the state, where that comes to the same.

use std::slice;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{AuthEvents, RoomVersion};

use super::{
    latecomers::ada_joins,
    model::{FOUNDER, Model, draft, member, message, reissued},
    server::Server,
};
use crate::Arrival;

const BEN: &str = "@ben:far";
const CLEO: &str = "@cleo:far";

fn cited(server: &Server, ids: &[OwnedEventId]) -> AuthEvents {
    ids.iter().map(|id| server.view().find(id).unwrap().unwrap()).collect()
}

#[test]
fn whatever_a_message_cites_beside_its_senders_join_the_verdict_is_that_of_the_full_check() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut model = Model::new(version, 1);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let added = [
            member(BEN, BEN, "join"),
            member(BEN, BEN, "leave"),
            member(BEN, BEN, "join"),
            member(CLEO, CLEO, "join"),
            model.levels(FOUNDER, json!({ BEN: -1 })),
            model.levels(FOUNDER, json!({})),
            draft(FOUNDER, "m.room.topic", Some(""), json!({})),
        ]
        .map(|draft| model.add(draft));
        added.iter().for_each(|id| server.push(&model, id));
        let [_, left, join, another, muted, levels, topic] = added;
        let mut choices = vec![left, join.clone(), another, muted, levels, topic];
        // From version 12 an event that cites the create event is malformed.
        choices.extend((version == RoomVersion::V10).then(|| model.order[0].clone()));
        let usual = model.sign_after(message(BEN, "Hello"), &model.heads(), &[]);

        let mut allowed = 0;
        for choice in 0..1 << choices.len() {
            let chosen = (0..choices.len()).filter(|bit| choice >> bit & 1 == 1);
            let auth = Vec::from_iter(chosen.map(|at| &choices[at]).chain([&join]));
            let event = reissued(version, &usual, "auth_events", json!(auth));
            let mut ids = event.authorizers(version);
            let is_allowed = cited(&server, &ids).check_cited(version, &event).is_ok();
            ids.retain(|id| *id != join);
            let (others, hash) = (cited(&server, &ids), model[&join].event.hash());
            assert_eq!(others.allow_after(version, &event, hash), is_allowed, "{auth:?}");

            server.offer(event.clone(), Arrival::Pushed).unwrap();
            let stored = cited(&server, slice::from_ref(&event.id().to_owned()));
            let meta = server.view().meta(stored.iter().next().unwrap().index).unwrap();
            assert_eq!(meta.fails_auth_events, !is_allowed, "{auth:?}");
            allowed += usize::from(is_allowed);
        }
        assert_eq!(allowed, 2, "with the levels that let him speak, and with none");
    }
}

#[test]
fn a_message_that_cites_the_leave_that_the_state_has_for_its_sender_is_rejected() {
    let mut model = Model::new(RoomVersion::V10, 1);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let added = [member(BEN, BEN, "join"), member(BEN, BEN, "leave"), message(BEN, "Still here")]
        .map(|draft| model.add(draft));
    added.iter().for_each(|id| server.push(&model, id));

    let view = server.view();
    assert!(view.meta(view.find(&added[2]).unwrap().unwrap().index).unwrap().fails_auth_events);
}
