//! Which servers count as members on a peer's word.

use ruma::{OwnedEventId, owned_server_name, server_name};

use super::{ada_says, is_given, is_sent, joined_partially, partial_room};
use crate::tests::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, room, room_with_gossip},
    model::{FOUNDER, Model, member, message},
    returns::{leaves, returns},
    server::Server,
};

#[test]
fn a_banned_server_cannot_have_itself_or_another_listed_in_a_public_room() {
    for is_banned_before_our_join in [true, false] {
        let (mut model, ban) = (room(), || member(FOUNDER, MALLORY, "ban"));
        let (mut model, mut server) = if is_banned_before_our_join {
            model.add(ban());
            let server = ada_joins(&mut model);
            (model, server)
        } else {
            let (mut model, mut server) = joined_partially(model);
            let ban = model.add(ban());
            server.push(&model, &ban);
            server.fetch_all(&model);
            (model, server)
        };
        let said = ada_says(&mut model, &mut server);

        let list = [owned_server_name!("rogue"), owned_server_name!("accomplice")];
        server.engine.outbox().add_listed_servers(server_name!("rogue"), &list).unwrap();

        assert!(!is_given(&server, "rogue", &said) && !is_given(&server, "accomplice", &said));
    }
}

/// The witness has just come back from an outage, and has not heard of the ban.
#[test]
fn after_a_rejoin_a_stale_list_does_not_bring_back_a_server_that_we_saw_removed() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    leaves(&mut server, &mut model, ADA);
    chatter(&mut model);
    let heads = model.heads();
    returns(&mut server, &mut model, &heads);

    let list = [owned_server_name!("rogue"), owned_server_name!("hidden")];
    server.engine.outbox().add_listed_servers(server_name!("hub"), &list).unwrap();

    let destinations = server.engine.status().destinations;
    assert_eq!(list.map(|it| destinations.contains(&it)), [false, true]);
}

#[test]
fn a_witness_that_the_resident_hid_is_listed_by_another_or_at_the_end_of_the_resync() {
    for is_listed in [true, false] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        let said = ada_says(&mut model, &mut server);

        match is_listed {
            true => {
                let list = [owned_server_name!("rogue")];
                server.engine.outbox().add_listed_servers(server_name!("hub"), &list).unwrap();
            }
            false => server.resync(&model),
        }

        let status = server.engine.status();
        let owed =
            status.destinations.owed(server_name!("rogue"), Default::default()..status.outbox_end);
        assert!(server.view().outbox(owed.unwrap()).unwrap().iter().any(|it| it.id() == said));
        assert_eq!(is_sent(&server, "rogue", &said), [true; 2]);
    }
}

#[test]
fn a_server_that_only_a_link_names_is_no_witness_under_partial_state() {
    let (_, server) = partial_room();

    assert!(!server.view().is_witness(server_name!("linked")).unwrap());
}

/// The resident hides Mallory's leave, and lists her server. A witness's list lacks it. Ada then answers a
/// message, so that a plain member would have to be given that too. Gives both messages.
fn a_hidden_leave_that_a_witness_knows(
    mut model: Model,
    is_list_late: bool,
) -> (Server, [OwnedEventId; 2]) {
    model.add(member("@wit:witness", "@wit:witness", "join"));
    let stale = model.current();
    model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add(message(FOUNDER, "She has gone"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let hear_list = |server: &mut Server| {
        let left_out = [owned_server_name!("rogue"), owned_server_name!("hub")];
        server.engine.outbox().doubt_listed_servers(server_name!("witness"), &left_out).unwrap();
        server.run();
    };
    if !is_list_late {
        server
            .engine
            .outbox()
            .add_listed_servers(server_name!("hub"), &["witness".parse().unwrap()])
            .unwrap();
        hear_list(&mut server);
    }
    server.supply_state_as(&model, &parent, &stale);
    assert!(server.engine.status().awaits_witnesses);
    if is_list_late {
        hear_list(&mut server);
    }
    let secret = model.add(message(FOUNDER, "A secret"));
    server.push(&model, &secret);
    let answer = ada_says(&mut model, &mut server);
    (server, [secret, answer])
}

fn is_given_nothing_until_the_witnesses_are_heard(is_list_late: bool) {
    for model in [room(), room_with_gossip()] {
        let (mut server, messages) = a_hidden_leave_that_a_witness_knows(model, is_list_late);
        for message in &messages {
            assert!(!is_given(&server, "rogue", message));
            assert_eq!(is_sent(&server, "rogue", message), [false; 2]);
            assert!(server.serves("hub", message) && server.serves("witness", message));
        }

        // The witness has not borne its list out, so it was behind or lying.
        server.engine.told().stop_awaiting_witnesses();
        server.run();
        assert!(messages.iter().all(|message| server.serves("rogue", message)));
    }
}

#[test]
fn the_residents_own_full_state_does_not_bring_back_a_server_that_a_witness_left_out() {
    is_given_nothing_until_the_witnesses_are_heard(false);
}

#[test]
fn a_witnesss_list_counts_though_the_residents_full_state_came_first() {
    is_given_nothing_until_the_witnesses_are_heard(true);
}
