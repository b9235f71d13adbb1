//! A partition heals, with much conflicting state on each side.

use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::Store;

use super::{
    model::{FOUNDER, Model, draft, member, message},
    server::{Haste, Server},
};
use crate::Display;

const DEPTH: usize = 150;

#[test]
fn a_deep_fork_is_not_resolved_for_each_event_and_nobody_is_kept_from_speaking() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap();
    let mut model = Model::new(RoomVersion::V11, 1);
    let split = model.add(member("@ada:near", "@ada:near", "join"));
    let mut side = |server: &str| {
        let mut events = vec![split.clone()];
        for n in 0..DEPTH {
            let user = format!("@user{}:{server}", n / 3);
            let rename = json!({"membership": "join", "displayname": n.to_string()});
            let draft = match n % 3 {
                2 => message(&user, "hello"),
                _ => draft(&user, "m.room.member", Some(&user), rename),
            };
            events.push(model.add_after(draft, &events[n..], &[]));
        }
        events
    };
    let (near, far) = (side("north"), side("south"));
    let mut server = Server::founding(&store, "near", &model);
    let before_split = model.order.iter().take_while(|&id| *id != split);
    before_split.chain(&near).for_each(|id| server.push(&model, id));

    server.haste = Haste::OneTurn;
    let mut own = Vec::new();
    for (n, id) in far.iter().enumerate() {
        server.push(&model, id);
        if n % 70 == 69 {
            own.push(server.send(&mut model, message("@ada:near", &n.to_string())).unwrap());
            server.take_a_turn();
        }
    }
    assert!(!server.engine.status().is_steady);
    let merge = model.add(message(FOUNDER, "together again"));
    server.push(&model, &merge);
    server.resync(&model);

    server.assert_agrees(&model);
    assert!(server.merges_worked_out <= 5, "{} resolutions", server.merges_worked_out);
    let shown = server.shown(Display::Live);
    assert!(far.iter().chain(&own).chain([&merge]).all(|id| shown.contains(id)));
}
