//! A witness's word decides no reading where our own graph speaks against it.

use super::{
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, follow, room},
    model::{FOUNDER, member, message},
};

const BO: &str = "@bo:far";

/// The bait cites our only head, so every later message follows it alone.
#[test]
fn a_witness_that_omits_a_parents_setting_opens_no_later_message_to_a_later_server() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let setting = model.add(visibility("joined"));
    server.push(&model, &setting);
    let parents = [model.add(message(MALLORY, "Withheld")), setting.clone()];
    let bait = model.add_after(message(MALLORY, "Hello"), &parents, &[]);
    server.push(&model, &bait);
    server.hears_and_gives_up(&model, &bait, &model[&setting].before, "hub");

    let secret = server.send(&mut model, message(ADA, "Between us")).unwrap();
    let join = model.add(member(BO, BO, "join"));
    server.push(&model, &join);

    assert!(!server.serves("far", &secret));
    server.ask_a_witness(&model);
    assert!(server.serves("hub", &secret) && !server.serves("far", &secret));
}

#[test]
fn a_witness_that_tells_a_later_join_opens_no_message_to_that_server() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = [model.add(visibility("joined"))];
    for _ in 0..3 {
        model.add(message(FOUNDER, "Meanwhile"));
    }
    let trunk = model.heads();
    follow(&mut server, &model, model.number(&fork[0]));
    let lost = model.add_after(message(MALLORY, "Lost"), &fork, &[]);
    let secret = model.add_after(message(MALLORY, "Between us"), &[lost], &[]);
    let join = model.add_after(member(BO, BO, "join"), &trunk, &[]);
    [&join, &secret].iter().for_each(|id| server.push(&model, id));

    server.hears_and_gives_up(&model, &secret, &model[&join].after, "hub");

    assert!(!server.serves("far", &secret));
}
