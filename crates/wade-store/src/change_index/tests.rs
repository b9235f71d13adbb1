use ruma::RoomId;

use super::{recency::MAX_SUBJECTS, *};

fn room(number: usize) -> Subject {
    Subject::Room(RoomId::parse(format!("!{number}:a.test")).unwrap())
}

fn commit(index: &ChangeIndex, subject: Subject, kind: Kind) -> Cursor {
    index.record(StreamPosition(index.head().position.0 + 1), [(subject, kind)].into());
    index.head()
}

#[test]
fn the_index_reports_what_changed_and_nothing_else() {
    let index = ChangeIndex::new(StreamPosition(10), 1);
    let since = commit(&index, room(0), Kind::Events);
    commit(&index, room(0), Kind::Receipts);
    commit(&index, room(1), Kind::Events);
    index.touch_in_memory([room(2)], Kind::Typing);

    let kinds = index.changed(&room(0), since);
    assert!(kinds.has(Kind::Receipts) && !kinds.has(Kind::Events));
    // Few subjects are looked up one by one, and many are found among the changes.
    for count in [1, 2, 100] {
        let changed = index.changed_among(&(0..count).map(room).collect(), since);
        assert!(changed.into_keys().eq((0..count.min(3)).map(room)));
    }
    assert_eq!(index.all_changed(index.head()), Some(BTreeMap::new()));
}

#[test]
fn anything_may_have_changed_before_a_restart() {
    let before = ChangeIndex::new(StreamPosition(0), 1);
    let early = commit(&before, room(0), Kind::Events);
    commit(&before, room(0), Kind::Events);
    before.touch_in_memory([room(0)], Kind::Typing);

    let index = ChangeIndex::new(before.head().position, 2);
    commit(&index, room(0), Kind::Receipts);
    assert!(index.changed(&room(0), early).has(Kind::Events));
    assert_eq!(index.all_changed(early), None);
    let kinds = index.changed(&room(0), before.head());
    assert!(kinds.has(Kind::Typing) && !kinds.has(Kind::Events));
}

#[test]
fn a_change_that_is_forgotten_is_still_reported() {
    let index = ChangeIndex::new(StreamPosition(0), 1);
    let since = index.head();
    for number in 0..=MAX_SUBJECTS {
        commit(&index, room(number), Kind::Events);
    }
    assert_eq!(index.all_changed(since), None);
    assert!(index.changed(&room(0), since).has(Kind::Events));
    commit(&index, room(0), Kind::Receipts);
    assert!(index.changed(&room(0), since).has(Kind::Events));
}
