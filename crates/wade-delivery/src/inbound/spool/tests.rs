//! A room that is short of time, and one plain member that pushes to it.

use std::sync::mpsc;

use futures_util::FutureExt;
use ruma::{
    MilliSecondsSinceUnixEpoch, events::TimelineEventType, owned_server_name, owned_user_id,
};
use serde_json::json;
use tempfile::TempDir;
use tokio::sync::oneshot;
use wade_graph::{Citations, Draft, Identity, Membership, RoomVersion};
use wade_rooms::WINDOW;

use super::*;

const VERSION: RoomVersion = RoomVersion::V11;
const FOR_EVER: Duration = Duration::from_hours(1);

struct Scene {
    spool: Spool,
    room: Room,
    peer: Identity,
    join: Verified,
    _folder: TempDir,
}

fn draft(sender: &str, kind: &str, state_key: Option<&str>, content: serde_json::Value) -> Draft {
    Draft {
        sender: sender.try_into().unwrap(),
        kind: TimelineEventType::from(kind),
        state_key: state_key.map(Into::into),
        content: serde_json::from_value(content).unwrap(),
    }
}

impl Scene {
    async fn new() -> Self {
        let identity = |name, seed| Identity::from_seed(name, "1".into(), &[seed; 32]);
        let (us, peer) = (owned_server_name!("home"), owned_server_name!("plain"));
        let (ada, bea) = (owned_user_id!("@ada:home"), owned_user_id!("@bea:plain"));
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open_in(folder.path()).unwrap();
        let rooms = Rooms::open(store.clone(), identity(us, 1).into()).await.unwrap();
        let joins = |user| Draft::membership(user, user, Membership::Join, Default::default());
        let rule = json!({ "join_rule": "public" });
        let first = vec![joins(&ada), draft(ada.as_str(), "m.room.join_rules", Some(""), rule)];
        let room = rooms.create(VERSION, ada.clone(), Default::default(), first).await.unwrap();
        let join = room.build(joins(&bea)).await.unwrap();
        room.admit(join.clone()).await.unwrap();
        let spool = Spool::open(store, &rooms).await.unwrap();
        Self { spool, room, peer: identity(peer, 2), join, _folder: folder }
    }

    async fn short() -> Self {
        let scene = Self::new().await;
        scene.room.note_short(Instant::now(), FOR_EVER);
        scene
    }

    fn after(&self, parent: &Verified, draft: Draft) -> Verified {
        let is_create = |id: &&OwnedEventId| {
            let cited = self.room.view().find(id).unwrap().unwrap();
            *cited.kind() == TimelineEventType::RoomCreate
        };
        let create = self.join.auth_events().iter().find(is_create).unwrap();
        let citations = Citations {
            prev_events: vec![parent.id().to_owned()],
            auth_events: vec![create.clone(), self.join.id().to_owned()],
            depth: parent.depth() + 1,
            origin_server_ts: MilliSecondsSinceUnixEpoch::now(),
        };
        draft.sign(VERSION, Some(self.room.id()), &citations, &self.peer).unwrap()
    }

    /// Bea's messages, each of which follows the last.
    fn chain(&self, length: usize) -> Vec<Verified> {
        let message = || draft("@bea:plain", "m.room.message", None, json!({ "body": "Hello" }));
        let next = |last: &Verified| Some(self.after(last, message()));
        std::iter::successors(Some(self.join.clone()), next).skip(1).take(length).collect()
    }

    async fn push(&self, events: &[Verified], within: Duration) {
        let (origin, deadline) = (&self.peer.server_name, Some(Instant::now() + within));
        self.spool.receive(&self.room, events.into(), origin, deadline).await.unwrap();
    }

    /// The writer does nothing else until what this gives is dropped.
    async fn stop_the_writer(&self) -> mpsc::Sender<()> {
        let ((began, has_begun), (go_on, may_go_on)) = (oneshot::channel(), mpsc::channel());
        let room = self.room.clone();
        let stand_still = move |_: &View| (began.send(()), may_go_on.recv());
        spawn(async move { room.read_between_commits(stand_still).await });
        has_begun.await.unwrap();
        go_on
    }

    fn ever_spooled(&self) -> u64 {
        self.spool.next_number.load(Ordering::Relaxed)
    }
}

#[tokio::test]
async fn a_short_room_takes_one_window_of_what_must_wait_and_the_rest_once_its_parent_comes() {
    let scene = Scene::short().await;
    let (room, chain) = (&scene.room, scene.chain(2 * WINDOW));
    scene.push(&chain[1..], Duration::ZERO).await;

    let began = Instant::now();
    let mut pending = room.until(|it| it.pending >= WINDOW).await.pending;
    for _ in 0..3 {
        pending = room.until(|it| it.pending > pending).await.pending;
    }
    let trickle = 16 * (2 + began.elapsed().as_secs() as usize);
    assert!(pending <= WINDOW + 256 + trickle, "{pending} are pending");

    scene.push(&chain[..1], Duration::ZERO).await;
    let last = chain[chain.len() - 1].hash();
    while !room.view().is_in_graph(last).unwrap() {
        time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_push_that_the_writer_has_not_come_to_in_time_is_not_taken_later() {
    let scene = Scene::new().await;
    let (room, chain, origin) = (&scene.room, scene.chain(1), scene.peer.server_name.clone());
    let stopped = scene.stop_the_writer().await;

    let outcome = room.receive_transaction_by(Instant::now(), chain.clone(), origin.clone()).await;
    assert_eq!(outcome.unwrap(), None);

    drop(stopped);
    room.receive_transaction(Vec::new(), origin).await.unwrap();
    assert!(!room.view().has(chain[0].hash()).unwrap());
}

#[tokio::test]
async fn an_event_that_counts_at_once_takes_no_others_with_it_into_a_short_room() {
    let scene = Scene::short().await;
    let mut chain = scene.chain(500).split_off(460);
    let acl = draft("@bea:plain", "m.room.server_acl", Some(""), json!({ "allow": ["*"] }));
    chain.push(scene.after(&chain[39], acl));

    scene.push(&chain, Duration::ZERO).await;

    assert_eq!(scene.ever_spooled(), 40);
    assert!(scene.room.view().has(chain[40].hash()).unwrap());
}

#[tokio::test]
async fn a_server_cannot_spool_ahead_of_the_others_faster_than_a_short_room_takes_pages() {
    let scene = Scene::short().await;
    let (chain, stopped) = (scene.chain(500), scene.stop_the_writer().await);
    scene.push(&[&chain[..50], &chain[450..]].concat(), Duration::ZERO).await;
    let feeder = scene.spool.feeder(&scene.room);
    while feeder.hold_up_if_overtaking(0).now_or_never().is_some() {
        tokio::task::yield_now().await;
    }

    let mut overtaking = Box::pin(scene.push(&chain[50..100], FOR_EVER));
    let those_at_the_end = async {
        scene.push(&chain[420..450], FOR_EVER).await;
        scene.push(&chain[390..420], Duration::ZERO).await;
    };
    tokio::select! {
        biased;
        () = &mut overtaking => panic!("it was answered during the page"),
        () = those_at_the_end => {}
    }

    drop(stopped);
    overtaking.await;
}

#[tokio::test]
async fn neither_a_quick_page_nor_a_slow_commit_makes_a_room_short() {
    let scene = Scene::new().await;
    let (room, feeder) = (&scene.room, scene.spool.feeder(&scene.room));
    time::pause();
    feeder.record_page(500, Duration::from_millis(200));
    feeder.record_page(49, Duration::from_secs(4));
    assert!(!room.is_short());

    feeder.record_page(50, Duration::from_millis(400));
    assert!(room.is_short());
}

#[tokio::test]
async fn a_room_counts_as_busy_for_a_while_after_a_lasting_shortage_and_not_after_a_pause() {
    let scene = Scene::new().await;
    time::pause();
    for (short_for, was_busy) in [(1, false), (5, true)] {
        for _ in 0..short_for {
            scene.room.note_short(Instant::now(), Duration::ZERO);
            time::advance(Duration::from_secs(1)).await;
            scene.room.has_credit();
        }
        time::advance(Duration::from_secs(10)).await;
        assert_eq!(scene.room.has_been_busy(), was_busy);
    }
    time::advance(Duration::from_secs(30)).await;
    assert!(!scene.room.has_been_busy());
}
