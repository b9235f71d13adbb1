//! The short way in must take no key that the long one would not call a proof.

use wade_graph::{Membership, OwnMembership, PackedPdu};

use super::*;
use crate::{Route, WayIn, verify::Verifier};

#[tokio::test]
async fn a_join_in_a_snapshot_gets_in_unparsed_only_if_it_would_be_proven() {
    let (mut world, room) = (World::new(), room_id!("!room:a"));
    let (alive, dead) = (identity("alive", "1", 1), identity("dead", "1", 2));
    let (forger, unknown) = (identity("alive", "1", 3), identity("dead", "2", 4));
    world.owner(&alive).await;
    world.witness("hub", &[&dead]).await;
    let ring = world.ring().await;
    assert!(ring.proves_old(&alive, &via(&["hub"])).await);
    assert!(ring.proves_old(&dead, &via(&["hub"])).await);
    let (verifier, signers) = (Verifier::new(ring), [&alive, &dead, &forger, &unknown]);
    let joins = signers.map(|signer| {
        let user = ruma::UserId::parse(format!("@user:{}", signer.server_name)).unwrap();
        let origin_server_ts = Timestamp::now();
        let citations =
            Citations { prev_events: vec![], auth_events: vec![], depth: 1, origin_server_ts };
        let draft = Draft::membership(&user, &user, Membership::Join, [].into());
        draft.sign(RoomVersion::V11, Some(room), &citations, signer).unwrap()
    });

    // The hub's word for a key proves nothing in a state that the hub supplies.
    for (source, expected) in
        [("hub", [true, false, false, false]), ("other", [true, true, false, false])]
    {
        let way = WayIn::outside(Route::Snapshot, room, &name(source));
        let own =
            joins.iter().map(|it| OwnMembership::read(RoomVersion::V11, room, PackedPdu::of(it)));
        let short = verifier.check_own_memberships(&way, own.flatten().collect());
        let parsed = joins.iter().map(|it| Unverified::parse(RoomVersion::V11, it.json()).unwrap());
        let long = verifier.check(&way, parsed.collect());

        assert_eq!(Vec::from_iter(short.iter().map(Result::is_ok)), expected, "{source}");
        assert!(long.iter().map(|it| it.as_ref().is_ok_and(|it| it.is_proven())).eq(expected));
    }
}
