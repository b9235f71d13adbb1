//! Messages that are shown to those who should not have them.

use crate::{
    Display, History,
    full_state::full,
    tests::{
        history_states::{read_page, visibility},
        latecomers::{MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, member, message},
        visibility::seen_by_ada,
    },
};

/// Ada reads two pages. The giver of the first may tell states with an older, open setting.
fn reads_a_secret_in_a_long_history(is_lied_to: bool) -> bool {
    let mut model = room();
    let open = model.add(visibility("shared"));
    let closed = model.add(visibility("joined"));
    chatter(&mut model);
    let page = ["Between us", "Quite"].map(|it| model.add(message(FOUNDER, it)));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    server.store_outliers(&model, page.clone());
    let mut history = History { events: page.to_vec(), ..History::default() };
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
        let mut told = model[&id].before.clone();
        told.extend(model.oracle.state_of(is_lied_to.then(|| open.clone())));
        let told = full(server.make_state(&model, &told));
        assert!(history.states.insert(id, Some(told)).is_none(), "it asks for ever");
    }
    server.run();
    let older = &model.order[model.number(&closed)..model.number(&page[0])];
    read_page(&mut server, &model, older, &[]);

    seen_by_ada(&server).contains(&page[0])
}

#[test]
fn a_false_state_at_a_page_opens_no_message_once_the_next_page_has_disproved_it() {
    assert!(!reads_a_secret_in_a_long_history(false));
    let reads = reads_a_secret_in_a_long_history(true);
    assert!(!reads, "a lie about the state at a page stands");
}

/// The giver tells a state without the ban, which the next page has.
#[test]
fn a_long_history_lacks_a_rejected_message_though_the_pages_giver_stands_by_it() {
    let mut model = room();
    let membership = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(FOUNDER, MALLORY, "ban"));
    chatter(&mut model);
    let spam = [model.add_after(message(MALLORY, "Spam"), &model.heads(), &membership)];
    assert!(!model[&spam[0]].accepted);
    let reply = model.add_after(message(FOUNDER, "Who said that?"), &spam, &[]);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    let mut history =
        History { events: vec![spam[0].clone(), reply.clone()], ..History::default() };
    server.store_outliers(&model, history.events.clone());
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
        let mut told = model[&id].before.clone();
        told.extend(model.oracle.state_of(membership.clone()));
        let told = full(server.make_state(&model, &told));
        assert!(history.states.insert(id, Some(told)).is_none(), "it asks for ever");
    }
    server.run();
    let older = &model.order[model.number(&membership[0])..model.number(&spam[0])];
    read_page(&mut server, &model, older, &[]);

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&reply));
    assert!(!shown.contains(&spam[0]), "a page's giver has a rejected message shown");
}
