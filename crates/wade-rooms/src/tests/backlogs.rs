//! How long a backlog flags the state (ruling 39).

use std::time::{Duration, Instant};

use super::{
    latecomers::{ada_joins, room},
    model::{FOUNDER, message},
};
use crate::Interim;

#[test]
fn what_a_witness_pushed_before_it_died_flags_the_state_for_ten_minutes_however_many_pushes_it_was()
{
    for pushes in [1, 3] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        model.add(message(FOUNDER, "It never comes"));
        for _ in 0..pushes {
            let event = model.add(message(FOUNDER, "It waits"));
            server.push(&model, &event);
        }
        let mut is_flagged_after = |minutes| {
            server
                .engine
                .unapplied()
                .begin_turn(Instant::now() + Duration::from_mins(minutes), None);
            server.run();
            server.engine.status().why_interim().any(|why| why == Interim::Backlog)
        };

        assert!(is_flagged_after(1), "{pushes}");
        assert!(!is_flagged_after(11), "{pushes}");
    }
}
