//! Messages that are hidden though they are valid, or that are out of order.

use crate::tests::{
    latecomers::{ADA, ada_joins, follow, room},
    model::{FOUNDER, member, message},
};

/// Ada joined and spoke after the backup. Soon after the restore she joins through a resident that has
/// heard of neither, but of so many `others`. Says whether her next message follows her last.
fn follows_her_lost_message_beside(others: usize) -> bool {
    let mut model = room();
    let (fork, clock) = (model.heads(), model.clock);
    model.clock += 1000;
    (0..others).for_each(|_| drop(model.add(message(FOUNDER, "Meanwhile"))));
    let mut server = ada_joins(&mut model);
    server.engine.begin_catching_up().unwrap();
    server.resync(&model);
    let now = std::mem::replace(&mut model.clock, clock);
    let join = [model.add_after(member(ADA, ADA, "join"), &fork, &[])];
    let last = model.add_after(message(ADA, "Before"), &join, &[]);
    model.clock = now;

    follow(&mut server, &model, model.number(&join[0]));
    server.resync(&model);
    let head = server.view().find(&last).unwrap().unwrap().index;
    server.engine.add_uncounted_head(head, ruma::server_name!("hub")).unwrap();
    server.engine.end_catching_up(server.engine.status().catching_up.unwrap());
    let next = server.send(&mut model, message(ADA, "After")).unwrap();

    assert!(model[&last].accepted);
    model.heads() == [next]
}

#[test]
#[should_panic(expected = "known issue: a lost message below our new join is not followed")]
fn after_a_restore_a_message_follows_its_senders_last_though_that_is_shallower_than_the_new_join() {
    assert!(follows_her_lost_message_beside(0));
    assert!(
        follows_her_lost_message_beside(10),
        "known issue: a lost message below our new join is not followed"
    );
}
