//! What came during a participation that ended before its state was full.

use super::{
    disclosure::joined_partially,
    latecomers::{ADA, MALLORY, chatter, follow, room},
    model::{FOUNDER, member, message},
    returns::{leaves, returns},
};
use crate::Display;

#[test]
fn a_message_that_evaded_a_removal_is_withdrawn_once_a_later_full_state_confirms_that() {
    for (removal, comes_back) in [("ban", false), ("leave", false), ("leave", true)] {
        let (mut model, mut server) = joined_partially(room());
        let start = model.order.len();
        let in_time = [model.add(message(MALLORY, "In time"))];
        model.add(member(FOUNDER, MALLORY, removal));
        let too_late = model.add_after(message(MALLORY, "Too late"), &in_time, &[]);
        follow(&mut server, &model, start);
        leaves(&mut server, &mut model, ADA);
        comes_back.then(|| model.add(member(MALLORY, MALLORY, "join")));
        chatter(&mut model);
        let heads = model.heads();

        returns(&mut server, &mut model, &heads);
        server.resync(&model);

        let shown = server.shown(Display::Quiet);
        assert!(shown.contains(&in_time[0]) && !shown.contains(&too_late), "{removal}");
    }
}

/// Partial state omits Mallory's own ban.
#[test]
fn a_message_beside_a_forged_ban_stays_after_a_later_full_state() {
    let (bo, mut model) = ("@bo:far", room());
    let membership = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(FOUNDER, MALLORY, "ban"));
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    let fork = [model.add(member(bo, bo, "join"))];
    model.add_after(member(MALLORY, bo, "ban"), &fork, &membership);
    let hello = model.add_after(message(bo, "Hello"), &fork, &[]);
    follow(&mut server, &model, start);
    leaves(&mut server, &mut model, ADA);
    chatter(&mut model);
    let heads = model.heads();

    returns(&mut server, &mut model, &heads);
    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&hello));
}
