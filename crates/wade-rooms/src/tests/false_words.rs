//! A false state across a gap opens nothing.

use ruma::OwnedEventId;

use super::{
    latecomers::follow,
    model::{FOUNDER, Model, member, message},
    returns::under_full_state,
    server::Server,
};

const BO: &str = "@bo:far";
const EVE: &str = "@eve:near";

/// The `liar` tells the state from before Bo's ban, which we lack. Gives the two messages that follow.
fn a_ban_is_omitted_by(liar: &str) -> (Server, Model, [OwnedEventId; 2]) {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let [_, last] = [BO, EVE].map(|user| model.add(member(user, user, "join")));
    follow(&mut server, &model, start);
    model.add(member(FOUNDER, BO, "ban"));
    let secrets = ["He has gone", "For good"].map(|text| model.add(message(FOUNDER, text)));
    secrets.iter().for_each(|id| server.push(&model, id));
    assert!(!server.is_told_state(&model, &secrets[0], &model[&last].after, liar));
    (server, model, secrets)
}

#[test]
fn neither_a_member_nor_a_witness_opens_shared_history_to_a_banned_server_by_omitting_the_ban() {
    for liar in ["near", "rogue"] {
        let (mut server, model, secrets) = a_ban_is_omitted_by(liar);
        let is_any_given = |server: &Server| secrets.iter().any(|id| server.serves("far", id));

        assert!(!is_any_given(&server));
        server.restart();
        assert!(!is_any_given(&server));
        server.fetch_all(&model);
        assert!(!is_any_given(&server) && secrets.iter().all(|id| server.serves("near", id)));
    }
}
