//! Behind a gap that nobody fills, the state is the room's own or is flagged (rulings 31 and 39).

use std::time::{Duration, Instant};

use serde_json::json;
use wade_graph::{Draft, GREATEST_DEPTH};

use super::{
    latecomers::ADA,
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, topic},
    oracle::WholeState,
    server::Server,
    stale_states::{BO, Scene},
};
use crate::{Interim, LogIndex};

/// The flag must have a reason that lasts, so it is read a long while later.
pub(super) fn has_or_flags(server: &mut Server, model: &Model, truth: &WholeState) -> bool {
    let later = Duration::from_mins(10) * model.order.len() as u32;
    server.engine.unapplied().begin_turn(Instant::now() + later, None);
    server.run();
    let status = server.engine.status();
    server.whole(model, status.state.known()) == *truth
        || status.why_interim().any(|why| why != Interim::Lingering)
}

fn rule(sender: &str, rule: &str) -> Draft {
    draft(sender, "m.room.join_rules", Some(""), json!({"join_rule": rule}))
}

/// Only the last event reaches us, and a witness tells the state before it.
fn hears_only_the_last(Scene { server, model }: &mut Scene) {
    let last = model.order.last().unwrap();
    server.push(model, last);
    server.hears_and_gives_up(model, last, &model[last].before, "hub");
}

#[test]
fn all_that_happened_in_a_gap_counts_or_flags_the_state_whatever_its_depths() {
    const CY: &str = "@cy:south";
    type Depths = fn(usize, u64) -> u64;
    let depths: [(&str, Depths); 3] = [
        ("true", |_, depth| depth),
        ("at their limit", |_, _| GREATEST_DEPTH - 1),
        ("begun again", |number, depth| match number {
            0 => 1000,
            7 => 20,
            _ => depth,
        }),
    ];
    for (version, (name, depth)) in
        RECENT_VERSIONS.into_iter().flat_map(|v| depths.map(|it| (v, it)))
    {
        let mut scene = Scene::new(version);
        scene.hears(rule(FOUNDER, "invite"));
        let model = &mut scene.model;
        let gap = [
            rule(FOUNDER, "public"),
            member(CY, CY, "join"),
            member("@di:west", "@di:west", "join"),
            topic(BO, "Lathes"),
            member(BO, "@di:west", "ban"),
            member("@ed:west", "@ed:west", "join"),
            rule(BO, "invite"),
            model.levels(FOUNDER, json!({CY: 50})),
            member(CY, "@di:west", "leave"),
            rule(CY, "public"),
            member("@fay:west", "@fay:west", "join"),
            member(CY, BO, "ban"),
            member(CY, CY, "leave"),
            rule(FOUNDER, "invite"),
            model.levels(FOUNDER, json!({})),
            message(FOUNDER, "Lost"),
            message(FOUNDER, "Across the gap"),
        ];
        for (number, draft) in gap.into_iter().enumerate() {
            let next = model[model.order.last().unwrap()].event.depth() + 1;
            let id = model.add_at_depth(draft, depth(number, next));
            assert!(model[&id].accepted);
        }

        hears_only_the_last(&mut scene);

        let truth = scene.model.current();
        assert!(has_or_flags(&mut scene.server, &scene.model, &truth), "{version:?}, {name}");
        scene.server.fetch_all(&scene.model);
        assert!(scene.state() == truth, "{version:?}, {name}");
    }
}

/// A closed room is opened, Bob joins, and it is closed again. The message after that is lost.
#[test]
fn those_who_joined_during_a_gap_that_is_never_filled_are_in_or_the_state_is_flagged() {
    let mut scene = Scene::new(RECENT_VERSIONS[1]);
    scene.hears(rule(FOUNDER, "invite"));
    let (start, bob) = (scene.model.order.len(), "@bob:north");
    let gap = [
        message(FOUNDER, "Soon"),
        rule(FOUNDER, "public"),
        member(bob, bob, "join"),
        rule(FOUNDER, "invite"),
    ];
    let gap = gap.into_iter().chain(["Lost", "After"].map(|it| message(FOUNDER, it)));
    gap.for_each(|it| _ = scene.model.add(it));
    let truth = scene.model.current();

    hears_only_the_last(&mut scene);

    assert!(has_or_flags(&mut scene.server, &scene.model, &truth));
    // A start forgets what the witness has told, and asks again.
    scene.server.restart();
    hears_only_the_last(&mut scene);
    let Scene { server, model } = &mut scene;
    for id in &model.order[start..start + 4] {
        assert!(has_or_flags(server, model, &truth));
        server.push(model, id);
    }
    server.engine.base.reauthorize_from(LogIndex::start_of(1));
    server.run();
    server.restart();
    let said = server.send(model, message(ADA, "Good morning")).unwrap();
    assert!(scene.state() == truth && scene.model[&said].after == truth);
}
