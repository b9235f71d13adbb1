//! A backlog that has messages whose key nobody gives is pulled like any other (ruling 4).

use super::Member;
use crate::{
    harness::{Puppet, Speaks, World, eventually},
    joining::{Pen, converge, pdu, public_room, push, scroll_back},
};

/// The dead server has more messages than the key queue has places for.
#[tokio::test]
async fn a_dead_servers_messages_in_a_backlog_are_passed_without_asking_for_each() {
    let world = World::new();
    let ((hub, gate), mut home, mut gone, member) = tokio::join!(
        world.gated_wade(),
        Member::new(&world, Speaks::Wade),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), dan) = tokio::join!(public_room(&hub), gone.user("dan"));
    dan.join(&room, hub.name()).await;
    converge(&dan, &ada, &room).await;
    let identity = gone.identity();
    gone.kill();
    let pens = [
        Pen::forging(&identity, &dan.id, &ada, &room).await,
        Pen::of(&member, &hub, &ada, &room).await,
    ];
    home.user.join(&room, hub.name()).await;
    converge(&home.user, &ada, &room).await;
    let mut last = home.user.say(&room, "Good night").await;
    ada.sees(&room, &last).await;
    home.server.stop().await;
    let (mut night, mut living) = (Vec::new(), vec!["Good night".to_owned()]);
    for number in 0..750 {
        let is_living = number % 5 == 4;
        let pen = pens[usize::from(is_living)].clone().at_depth(20 + number);
        let message = pen.message(&number.to_string(), &last);
        living.extend(is_living.then(|| number.to_string()));
        last = message.id().to_string();
        night.push(pdu(&message));
    }
    for transaction in night.chunks(50) {
        let is_taken =
            async || (push(&member, &hub, transaction).await.status == 200).then_some(());
        eventually("the hub takes the messages", is_taken).await;
    }
    ada.sees(&room, &last).await;
    ada.set_topic(&room, "Lathes").await;
    ["/event/", "/get_missing_events/"].iter().for_each(|request| gate.hold(request));

    home.server.start().await;

    converge(&home.user, &ada, &room).await;
    gate.release();
    assert_eq!(scroll_back(&home.user, &room).await, living);
}
