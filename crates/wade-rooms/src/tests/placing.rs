//! An event gets the same place among the heads when it is added as a re-authorization gives it.

use std::slice::from_ref;

use ruma::server_name;

use super::{
    latecomers::{ADA, MALLORY},
    model::{FOUNDER, message},
    returns::under_full_state,
};
use crate::{Arrival, LogIndex};

#[test]
fn our_next_event_does_not_cite_our_last_once_a_late_link_shows_that_the_head_follows_it() {
    for (sender, is_reauthorized) in
        [(MALLORY, false), ("@stranger:far", true), ("@stranger:far", false)]
    {
        let (mut server, mut model, fork) = under_full_state();
        let ours = server.send(&mut model, message(ADA, "Ours")).unwrap();
        let link = model.add_after(message(sender, "Link"), from_ref(&ours), &[]);
        let head = model.add_after(message(FOUNDER, "Head"), &[fork[0].clone(), link.clone()], &[]);
        server.push(&model, &head);
        server.give_up_on_missing();
        assert_eq!(server.engine.status().heads.len(), 2);

        // The late parent starts a re-authorization, for which our user's next event does not wait.
        let late = model[&link].event.clone();
        server.engine.receive(vec![late], server_name!("hub"), Arrival::Fetched).unwrap();
        server.engine.advance_while(|| true).unwrap();
        server.engine.commit().unwrap();
        if is_reauthorized {
            server.engine.base.reauthorize_from(LogIndex::start_of(1));
            server.run();
        }

        let view = server.view();
        assert_eq!(
            view.meta(view.find(&link).unwrap().unwrap().index).unwrap().is_rejected(),
            sender != MALLORY
        );
        assert_eq!(view.head_ids(10).unwrap(), from_ref(&head));
        let next = server.send(&mut model, message(ADA, "Next")).unwrap();
        assert_eq!(model[&next].event.prev_events(), [head], "{sender}, {is_reauthorized}");
    }
}
