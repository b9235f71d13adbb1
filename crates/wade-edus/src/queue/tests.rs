use ruma::{server_name, user_id};
use tempfile::TempDir;

use super::*;

fn peer() -> &'static ServerName {
    server_name!("peer.test")
}

fn durable(subject: Option<&str>, text: &str) -> Durable {
    let edu = Edu::new("test", &text).unwrap();
    Durable { destination: peer().to_owned(), subject: subject.map(Into::into), edu }
}

async fn open(folder: &TempDir) -> EduQueue {
    EduQueue::open(Store::open_in(folder.path()).unwrap()).await.unwrap()
}

async fn add(queue: &EduQueue, edus: Vec<Durable>) {
    queue.commit(Batch::default(), user_id!("@ada:a.test"), edus).await.unwrap();
}

fn texts(bundle: &Bundle) -> Vec<String> {
    let parse = |edu: &Edu| serde_json::from_str::<serde_json::Value>(edu.json()).unwrap();
    bundle.edus().map(|edu| parse(edu)["content"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn only_durable_edus_outlast_a_restart_and_they_come_until_removed() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    add(&queue, vec![durable(None, "first"), durable(None, "second")]).await;
    queue.send_once([peer().to_owned()], &durable(None, "typing").edu);
    drop(queue);

    let queue = open(&folder).await;
    assert!(queue.awaiting_delivery().await.contains(peer()));
    let (bundle, again) = (queue.next(peer()).await.unwrap(), queue.next(peer()).await.unwrap());
    assert_eq!(texts(&bundle), ["first", "second"]);
    assert_eq!(bundle.identity(), again.identity());
    queue.remove(peer(), &bundle).await.unwrap();
    assert_eq!(queue.next(peer()).await.unwrap().edus().len(), 0);
}

#[tokio::test]
async fn an_edu_that_replaces_one_in_flight_is_still_sent() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    add(&queue, vec![durable(Some("ada"), "old")]).await;
    let in_flight = queue.next(peer()).await.unwrap();
    for text in ["newer", "newest"] {
        add(&queue, vec![durable(Some("ada"), text)]).await;
    }
    queue.remove(peer(), &in_flight).await.unwrap();
    assert_eq!(texts(&queue.next(peer()).await.unwrap()), ["newest"]);
}

#[tokio::test]
async fn a_readers_latest_receipt_is_owed_until_it_is_taken() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    let read = async |event: &str| {
        let receipt = Receipt {
            room_id: ruma::owned_room_id!("!room:a.test"),
            user_id: user_id!("@ada:a.test").to_owned(),
            is_private: false,
            thread: None,
            event_id: event.to_owned(),
            log_index: None,
            time: 1,
        };
        let mut batch = Batch::default();
        batch.set_receipt(&receipt, None);
        queue.commit_receipt(batch, &receipt, [peer().to_owned()].into(), [].into()).await.unwrap();
        queue.next(peer()).await.unwrap()
    };
    let owed = || {
        let owed = queue.store.owed_receipts(peer(), queue.store.position(), 10).unwrap();
        Vec::from_iter(owed.into_iter().map(|(_, receipt)| receipt.event_id))
    };
    let (first, second) = (read("$first").await, read("$second").await);

    queue.remove(peer(), &first).await.unwrap();
    assert_eq!(owed(), ["$second"]);
    queue.remove(peer(), &second).await.unwrap();
    assert_eq!(owed(), [""; 0]);
}

#[tokio::test]
async fn equal_edus_that_are_sent_twice_are_not_taken_for_a_repeat() {
    let folder = TempDir::new().unwrap();
    let (queue, mut identities) = (open(&folder).await, BTreeSet::new());
    for is_durable in [true, true, false, false] {
        match is_durable {
            true => add(&queue, vec![durable(None, "same")]).await,
            false => queue.send_once([peer().to_owned()], &durable(None, "same").edu),
        }
        let bundle = queue.next(peer()).await.unwrap();
        queue.remove(peer(), &bundle).await.unwrap();
        assert!(identities.insert(bundle.identity()));
    }
}

#[tokio::test]
async fn a_backlog_goes_in_order_in_transactions_of_the_allowed_size() {
    let folder = TempDir::new().unwrap();
    let (queue, mut sent) = (open(&folder).await, Vec::new());
    let all = Vec::from_iter((0..250).map(|number| number.to_string()));
    add(&queue, all.iter().map(|text| durable(None, text)).collect()).await;
    for size in [100, 100, 50] {
        assert!(queue.awaiting_delivery().await.contains(peer()));
        let bundle = queue.next(peer()).await.unwrap();
        assert_eq!(bundle.edus().len(), size);
        sent.extend(texts(&bundle));
        queue.remove(peer(), &bundle).await.unwrap();
    }
    assert_eq!(sent, all);
}

#[tokio::test]
async fn nothing_is_evicted_however_much_one_user_queues() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    queue
        .commit(Batch::default(), user_id!("@bob:a.test"), vec![durable(None, "Bob's")])
        .await
        .unwrap();
    add(&queue, vec![durable(None, "oldest"), durable(Some("ada"), "devices")]).await;
    let flood = vec![durable(None, &"x".repeat(63 * 1024 - 30)); 1024];
    add(&queue, flood).await;
    let queued = texts(&queue.next(peer()).await.unwrap());
    assert_eq!(queued[..3], ["Bob's", "oldest", "devices"]);
    assert!(queued[3].starts_with('x'));
}

#[tokio::test]
async fn a_sender_does_not_wait_for_anothers_backlog() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    add(&queue, (0..500).map(|number| durable(None, &number.to_string())).collect()).await;
    let bobs = vec![durable(None, "key"), durable(None, "another")];
    queue.commit(Batch::default(), user_id!("@bob:a.test"), bobs).await.unwrap();
    let queued = texts(&queue.next(peer()).await.unwrap());
    assert_eq!(queued[..6], ["0", "key", "1", "another", "2", "3"]);
    assert_eq!(queued.len(), MAX_EDUS);
}

#[tokio::test]
async fn a_user_with_one_refused_edu_does_not_wait_for_one_with_many() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    add(&queue, vec![durable(None, "refused")]).await;
    let flood = vec![durable(None, "refused"); 100];
    queue.commit(Batch::default(), user_id!("@mallory:a.test"), flood).await.unwrap();
    for _ in 0..3 {
        queue.put_aside(peer(), &queue.next_few(peer(), 1).await.unwrap()).await.unwrap();
    }

    add(&queue, vec![durable(None, "a room key")]).await;

    assert_eq!(texts(&queue.next_few(peer(), 1).await.unwrap()), ["a room key"]);
}

/// A peer that will take the first in an hour cannot be told from one that never will.
#[tokio::test]
async fn an_edu_that_is_put_aside_is_overtaken_by_its_senders_next() {
    let folder = TempDir::new().unwrap();
    let queue = open(&folder).await;
    add(&queue, vec![durable(None, "first"), durable(None, "second")]).await;
    queue.put_aside(peer(), &queue.next_few(peer(), 1).await.unwrap()).await.unwrap();
    let next = texts(&queue.next(peer()).await.unwrap());
    assert_eq!(next, ["second"]);
}
