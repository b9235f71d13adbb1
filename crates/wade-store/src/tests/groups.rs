//! Statements for many rows, which PostgreSQL is sent in groups.

use ruma::{DeviceId, OwnedUserId, UserId};

use super::TestDatabase;
use crate::{
    Batch, Store, Value,
    devices::{TokenFamily, TokenHash, TokenHashes},
    encryption::{Inboxes, OneTimeKey, Received},
    value::params,
};

/// A group of each size, and some rows that are left over.
const USERS: u8 = 64 + 8 + 3;
const DEVICES: [&str; 2] = ["PHONE", "DESK"];

fn users_with_devices(store: &Store) -> Vec<OwnedUserId> {
    let mut batch = Batch::default();
    let users = Vec::from_iter((0..USERS).map(|n| UserId::parse(format!("@{n}:a.test")).unwrap()));
    let devices = users.iter().flat_map(|user| DEVICES.map(|device| (user, device)));
    for (n, (user, device)) in (0..).zip(devices) {
        let (family, access) = (TokenFamily([n; 32]), TokenHash([n; 32]));
        let tokens = TokenHashes { family, access, refresh: None };
        batch.log_in(user, device.into(), None, tokens, 0, None);
    }
    store.commit_blocking(batch).unwrap();
    users
}

#[test]
fn a_query_for_many_lists_gives_the_rows_of_each_in_turn() {
    for database in TestDatabase::of_each_kind() {
        let store = database.open();
        let users = users_with_devices(&store);
        let sql = "SELECT ?2, user_id, device_id FROM devices WHERE user_id = ?1
                   ORDER BY device_id DESC LIMIT ?2";
        let asked = |n: u64| params![&*users[(n * 7 % 40) as usize], n % 3];
        let mut each = Vec::from_iter((0..u64::from(USERS)).map(asked));
        for last in [params!["@\0:a.test", 2_u64], params![Value::Null, 2_u64]] {
            each.push(last);
            let singly = each.iter().flat_map(|params| store.database.query(sql, params).unwrap());
            let singly = Vec::from_iter(singly);
            assert_eq!(singly.len(), usize::from(USERS));
            assert_eq!(store.database.query_each(sql, &each).unwrap(), singly);
        }
    }
}

#[test]
fn a_claim_of_many_keys_takes_each_devices_oldest_and_remembers_the_last_few() {
    for database in TestDatabase::of_each_kind() {
        let (store, phone) = (database.open(), <&DeviceId>::from(DEVICES[0]));
        let users = users_with_devices(&store);
        let key = |user: &UserId, name: &str| OneTimeKey {
            algorithm: "olm".into(),
            name: name.into(),
            json: format!("\"{user}\""),
        };
        for name in ["z", "y", "x", "w"] {
            let mut batch = Batch::default();
            users.iter().for_each(|user| batch.add_one_time_key(user, phone, key(user, name)));
            store.commit_blocking(batch).unwrap();
        }
        let wanted = Vec::from_iter(users.iter().map(|user| (&**user, phone, "olm")));
        for name in ["z", "y", "x"] {
            let (keys, mut batch) =
                (store.oldest_one_time_keys(&wanted).unwrap(), Batch::default());
            assert!(keys.iter().all(|((user, _), found)| *found == key(user, name)));
            assert_eq!(keys.len(), users.len());
            if name == "x" {
                batch.remove_device(&users[0], phone);
            }
            batch.claim_one_time_keys(&keys, 2);
            store.commit_blocking(batch).unwrap();
        }

        assert!(store.claimed_keys(&users[0], phone).unwrap().is_empty());
        for user in &users[1..] {
            assert_eq!(store.one_time_keys(user, phone).unwrap(), [key(user, "w")]);
            let claimed = store.claimed_keys(user, phone).unwrap();
            assert_eq!(claimed.len(), 2);
            assert!(["y", "x"].iter().all(|name| claimed.contains(&key(user, name).digest())));
        }
    }
}

#[test]
fn messages_for_many_devices_reach_each_that_exists_in_order() {
    for database in TestDatabase::of_each_kind() {
        let store = database.open();
        let users = users_with_devices(&store);
        let devices = [DEVICES[0], "GONE", DEVICES[1]].map(Into::into);
        // Some are long enough to be stored once for all of a user's devices.
        let message =
            |n: usize, round: usize| format!("{n} {round} ").repeat(1 + (n + round) % 2 * 99);
        for round in 0..3 {
            let (mut inboxes, mut batch) = (Inboxes::default(), Batch::default());
            for (n, user) in users.iter().enumerate() {
                inboxes.add(user, &devices, "", &message(n, round));
            }
            batch.add_to_device(inboxes);
            store.commit_blocking(batch).unwrap();
        }
        for (n, user) in users.iter().enumerate() {
            let [phone, gone, desk] = devices.each_ref().map(|device| {
                let (page, _) = store.to_device(user, device, Received::default(), 10).unwrap();
                Vec::from_iter(page.into_iter().map(|it| it.json))
            });
            let sent = Vec::from_iter((0..3).map(|round| message(n, round)));
            assert_eq!([phone, gone, desk], [sent.clone(), Vec::new(), sent]);
        }
    }
}
