//! What a turn of the writer does when more has come than it can take.

use std::{
    cell::Cell,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use parking_lot::Mutex;
use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_tasks::Priority;

use super::{
    model::{FOUNDER, Model, member, message},
    returns::under_full_state,
    server::Server,
};
use crate::{
    Arrival, Display, Lag, cache::ReadCache, engine::Engine, tuning::Tuning, writer::Writer,
};

const FEW_READS: Tuning = Tuning { resolution_reads: 300, ..Tuning::DEFAULT };

/// Gives the engine `events` without looking at any.
fn queue(server: &mut Server, model: &Model, events: &[OwnedEventId]) {
    for id in events {
        let event = vec![model[id].event.clone()];
        server.engine.receive(event, server_name!("hub"), Arrival::Pushed).unwrap();
    }
}

fn chain(model: &mut Model, length: usize) -> Vec<OwnedEventId> {
    (0..length).map(|_| model.add(message(FOUNDER, "Hello"))).collect()
}

#[test]
fn an_event_that_overtook_its_parent_does_not_make_the_whole_queue_wait() {
    let (mut server, mut model, _) = under_full_state();
    let mut events = chain(&mut model, 200);
    events.swap(0, 1);
    queue(&mut server, &model, &events);

    let steps = Cell::new(0);
    let has_time = || steps.replace(steps.get() + 1) < 100;
    server.engine.advance_within(has_time, || false).unwrap();

    assert!(server.engine.status().pending < 160, "{} wait", server.engine.status().pending);
}

#[test]
fn peers_events_are_left_for_the_next_turn_when_somebody_else_is_waiting() {
    let (mut server, mut model, _) = under_full_state();
    let events = chain(&mut model, 10);
    queue(&mut server, &model, &events);

    server.engine.advance_within(|| false, || false).unwrap();
    assert_eq!(server.engine.status().pending, 10);
    assert_eq!(server.engine.status().queued, 10);
    assert!(server.engine.has_work());

    server.engine.advance_within(|| false, || true).unwrap();
    assert_eq!(server.engine.status().pending, 0);
}

#[tokio::test]
async fn a_users_job_overtakes_a_full_queue_of_peers_jobs_and_is_answered_before_they_are_done() {
    let (server, ..) = under_full_state();
    let (queue, _) = Writer::spawn(server.engine.into(), Arc::default(), Lag::default());
    let (ran, (answered, is_answered)) = (Arc::new(Mutex::new(0)), mpsc::channel::<()>());
    let mut is_answered = Some(is_answered);
    let peers = (0..300).map(|number| {
        let (ran, is_answered) = (ran.clone(), is_answered.take_if(|_| number == 100));
        queue.call(move |_| {
            thread::sleep(Duration::from_millis(1));
            *ran.lock() += 1;
            Ok(is_answered.is_none_or(|it| it.recv_timeout(Duration::from_mins(1)).is_ok()))
        })
    });
    // The writer's task cannot run before this one waits.
    let mut peers = Vec::from_iter(peers.map(|call| Box::pin(tokio::task::unconstrained(call))));
    peers.iter_mut().for_each(|call| assert!(call.now_or_never().is_none()));

    let user = queue.call(move |_| Ok(*ran.lock()));
    let ran_before = Priority::User.run(user).await.unwrap();
    answered.send(()).ok();

    assert_eq!(ran_before, 0);
    assert!(join_all(peers).await.into_iter().all(Result::unwrap), "the answer waited for them");
}

#[test]
fn a_ban_hides_a_message_that_evades_it_in_the_same_turn() {
    let (mut server, mut model, _) = under_full_state();
    let spammer = "@spammer:hub";
    let join = [model.add(member(spammer, spammer, "join"))];
    let beside = model.add_after(member("@cy:hub", "@cy:hub", "join"), &join, &[]);
    let ban = model.add_after(member(FOUNDER, spammer, "ban"), &join, &[]);
    let spam = model.add_after(message(spammer, "Buy this"), &join, &[]);
    queue(&mut server, &model, &[join[0].clone(), beside, ban, spam.clone()]);

    server.run();

    assert!(!server.shown(Display::Quiet).contains(&spam));
    server.assert_agrees(&model);
}

#[test]
fn a_long_chain_of_power_levels_does_not_send_every_merge_to_the_background() {
    let (mut server, mut model, _) = under_full_state();
    let cache = ReadCache { tuning: &FEW_READS, ..server.engine.base.cache().clone() };
    server.engine = Engine::load(cache, server.engine.identity().clone()).unwrap();
    let mut events = Vec::new();
    for level in 0..FEW_READS.resolution_reads {
        events.push(model.add(model.levels(FOUNDER, json!({ "@cy:hub": level % 2 }))));
    }
    for user in (0..10).map(|n| format!("@user{n}:hub")) {
        let fork = model.heads();
        events.push(model.add(model.levels(FOUNDER, json!({}))));
        events.push(model.add_after(member(&user, &user, "join"), &fork, &[]));
        events.push(model.add(message(FOUNDER, "Merged")));
    }

    events.iter().for_each(|id| server.push(&model, id));

    assert!(server.merges_worked_out < 4, "{} went there", server.merges_worked_out);
    server.assert_agrees(&model);
}
