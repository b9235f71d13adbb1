use std::fs;

use ruma::{OwnedDeviceId, UserId, room_id, server_name, user_id};
use tempfile::TempDir;

use crate::{
    Batch, Moment, Store,
    accounts::Account,
    devices::{TokenFamily, TokenHash, TokenHashes},
    media::{MediaKey, MediaRecord},
    registration_tokens::RegistrationToken,
};

fn ada() -> &'static UserId {
    user_id!("@ada:a.test")
}

/// One of the processes that take turns at a database.
struct Process {
    ledger: TempDir,
    last_kept: Option<Moment>,
}

impl Process {
    fn new() -> Self {
        Self { ledger: TempDir::new().unwrap(), last_kept: None }
    }

    fn start(&self, disk: &TempDir) -> Store {
        let (store, mut batch) = (Store::open_in(disk.path()).unwrap(), Batch::default());
        store.keep_ledger_in(self.ledger.path().into(), self.last_kept).unwrap();
        store.redo_lost_entries(&[self.ledger.path().into()], &mut batch).unwrap();
        store.commit_blocking(batch).unwrap();
        store
    }

    fn commit(&mut self, disk: &TempDir, change: impl FnOnce(&mut Batch)) {
        let (store, mut batch) = (self.start(disk), Batch::default());
        change(&mut batch);
        self.last_kept = Some(store.moment(store.commit_blocking(batch).unwrap()));
    }
}

fn copy(disk: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    for file in fs::read_dir(disk).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

/// A process, its disk with Ada's account and `more`, and a backup of that.
fn backed_up(more: impl FnOnce(&mut Batch)) -> (Process, TempDir, TempDir) {
    let (mut process, disk) = (Process::new(), TempDir::new().unwrap());
    process.commit(&disk, |batch| {
        let account = Account { password_hash: None, is_admin: true, is_deactivated: false };
        batch.add_account(ada(), account, "Ada");
        more(batch);
    });
    let backup = copy(&disk);
    (process, disk, backup)
}

fn tokens(n: u8) -> TokenHashes {
    let refresh = Some((TokenHash([!n; 32]), 0));
    TokenHashes { family: TokenFamily([n; 32]), access: TokenHash([n; 32]), refresh }
}

fn log_in(batch: &mut Batch, device: &str, token: u8) {
    batch.log_in(ada(), device.into(), None, tokens(token), 0, None);
}

fn device_of(store: &Store, token: u8) -> Option<OwnedDeviceId> {
    store.device_with_token(tokens(token).access).unwrap().map(|it| it.device_id)
}

#[test]
fn a_takeover_redoes_nothing_over_a_newer_change() {
    let (mut first, disk, backup) = backed_up(|batch| log_in(batch, "THIEF", 1));
    first.commit(&disk, |batch| {
        batch.set_locked(ada(), true);
        batch.set_admin(ada(), false);
        batch.set_suspended(ada(), true);
        batch.remove_device(ada(), "PHONE".into());
        batch.note_logout_everywhere(ada(), None);
    });
    Process::new().commit(&backup, |batch| {
        batch.set_locked(ada(), false);
        batch.set_admin(ada(), true);
        log_in(batch, "PHONE", 2);
    });

    let store = first.start(&backup);
    assert!(!store.is_locked(ada()).unwrap());
    assert_eq!(store.admins().unwrap(), [ada()]);
    assert_eq!(store.is_suspended(ada()).unwrap(), Some(true));
    assert_eq!([1, 2].map(|token| device_of(&store, token)), [None, Some("PHONE".into())]);
}

#[test]
fn a_deactivation_that_was_undone_ends_only_the_rights_from_before_it() {
    for newer in [None, Some("newer".to_owned())] {
        let (mut first, disk, backup) = backed_up(|batch| {
            batch.set_password_hash(ada(), "stolen".to_owned());
            batch.add_email(ada(), "stolen@a.test", 0);
        });
        first.commit(&disk, |batch| batch.deactivate_account(ada()));
        first.commit(&disk, |batch| batch.reactivate_account(ada()));
        Process::new().commit(&backup, |batch| {
            newer.iter().for_each(|hash| batch.set_password_hash(ada(), hash.clone()));
            batch.add_email(ada(), "newer@a.test", 0);
        });

        let store = first.start(&backup);
        let account = store.account(ada()).unwrap().unwrap();
        assert!(!account.is_admin && !account.is_deactivated);
        assert_eq!(account.password_hash, newer);
        let emails = store.emails_of(ada()).unwrap();
        assert_eq!(Vec::from_iter(emails.iter().map(|it| &*it.0)), ["newer@a.test"]);
    }
}

#[test]
fn the_process_that_was_last_active_redoes_what_the_others_did() {
    let (mut first, disk, backup) = backed_up(|batch| log_in(batch, "THIEF", 1));
    let mut second = Process::new();
    first.commit(&disk, |batch| batch.remove_device(ada(), "THIEF".into()));
    second.commit(&disk, |_| {});
    first.commit(&disk, |batch| batch.set_password_hash(ada(), "new".to_owned()));
    second.commit(&disk, |_| {});

    let store = second.start(&backup);
    assert_eq!(device_of(&store, 1), None);
    assert_eq!(store.account(ada()).unwrap().unwrap().password_hash.unwrap(), "new");
}

#[test]
fn a_later_change_wins_though_an_earlier_one_was_redone_after_it() {
    let (mut first, disk, backup) = backed_up(|_| {});
    let mut second = Process::new();
    first.commit(&disk, |batch| batch.set_locked(ada(), false));
    second.commit(&disk, |batch| batch.set_locked(ada(), true));
    first.commit(&backup, |_| {});
    assert!(second.start(&backup).is_locked(ada()).unwrap());
}

#[test]
fn a_restore_brings_back_no_email_address_unless_it_was_added_again() {
    let all = ["again@a.test", "kept@a.test", "stolen@a.test"];
    let (mut process, disk, backup) =
        backed_up(|batch| all.iter().for_each(|it| batch.add_email(ada(), it, 0)));
    process.commit(&disk, |batch| {
        [all[0], all[2]].iter().for_each(|it| batch.remove_email(ada(), it))
    });
    process.commit(&disk, |batch| batch.add_email(ada(), "Again@a.test", 0));

    let left = process.start(&backup).emails_of(ada()).unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|it| &*it.0)), all[..2]);
}

#[test]
fn a_restore_renews_no_registration_token() {
    let token = |name: &str, uses_allowed, completed| RegistrationToken {
        token: name.to_owned(),
        uses_allowed,
        completed,
        expiry: None,
    };
    let (mut process, disk, backup) = backed_up(|batch| {
        for name in ["limited", "removed", "used"] {
            batch.set_registration_token(token(name, Some(1), 0));
        }
    });
    process.commit(&disk, |batch| {
        batch.set_registration_token(token("limited", Some(0), 0));
        batch.remove_registration_token("removed");
        batch.set_uses_of_registration_token("used", 1);
        batch.spend_admin_token(TokenHash([1; 32]));
    });

    let store = process.start(&backup);
    assert_eq!(
        store.registration_tokens().unwrap(),
        [token("limited", Some(0), 0), token("used", Some(1), 1)]
    );
    assert!(store.is_admin_token_spent(TokenHash([1; 32])).unwrap());
}

#[test]
fn a_restore_undoes_no_block_quarantine_or_deletion() {
    let [deleted, hidden] =
        ["deleted", "hidden"].map(|id| MediaKey::original(server_name!("a.test"), id));
    let room = room_id!("!room:a.test");
    let record = MediaRecord {
        key: deleted.clone(),
        file: "file".to_owned(),
        size: 1,
        content_type: None,
        filename: None,
        last_used: 0,
    };
    let (mut process, disk, backup) = backed_up(|batch| batch.add_media(&record, Some(ada())));
    process.commit(&disk, |batch| {
        batch.block_room(room, ada());
        batch.set_quarantined(&hidden, true);
        batch.note_deleted_upload(&deleted);
    });

    let store = process.start(&backup);
    assert_eq!(store.blocker_of(room).unwrap().unwrap(), ada());
    assert!(store.is_quarantined(&hidden).unwrap());
    assert!(store.media(&deleted).unwrap().is_none());
}

#[test]
fn refreshes_end_their_tokens_and_do_not_pile_up() {
    let (mut process, disk, backup) = backed_up(|batch| {
        log_in(batch, "PHONE", 1);
        log_in(batch, "LAPTOP", 2);
    });
    process.commit(&disk, |batch| {
        batch.set_locked(ada(), true);
        (0..20_000).for_each(|_| batch.note_refresh(ada(), "PHONE".into()));
    });

    let store = process.start(&backup);
    assert!(fs::metadata(store.ledger_file(process.ledger.path())).unwrap().len() < 2000);
    assert_eq!([1, 2].map(|token| device_of(&store, token)), [None, Some("LAPTOP".into())]);
    assert!(store.is_locked(ada()).unwrap());
}

#[test]
fn a_new_login_ends_an_imported_older_token_despite_a_restore() {
    let (mut process, disk, backup) = backed_up(|batch| {
        log_in(batch, "PHONE", 1);
        batch.add_older_token(ada(), "PHONE".into(), tokens(2).access, None);
    });
    assert_eq!(device_of(&process.start(&disk), 2), Some("PHONE".into()));
    process.commit(&disk, |batch| log_in(batch, "PHONE", 3));

    for disk in [disk, backup] {
        assert_eq!(device_of(&process.start(&disk), 2), None);
    }
}

#[test]
fn a_deactivation_that_was_undone_deletes_the_users_data_unless_a_server_has_run_since() {
    for has_run in [false, true] {
        let (mut first, disk, backup) = backed_up(|it| it.add_filter(ada(), "old", "{}".into()));
        first.commit(&disk, |batch| batch.deactivate_account(ada()));
        first.commit(&disk, |batch| batch.reactivate_account(ada()));
        if has_run {
            Process::new().commit(&backup, |batch| batch.add_filter(ada(), "new", "{}".into()));
        }

        let store = first.start(&backup);
        assert_eq!(
            ["old", "new"].map(|id| store.filter(ada(), id).unwrap().is_some()),
            [has_run; 2]
        );
    }
}

fn send_to_phone(batch: &mut Batch, message: &str) {
    let mut inboxes = crate::encryption::Inboxes::default();
    inboxes.add(ada(), &["PHONE".into()], "a.test", message);
    batch.add_to_device(inboxes);
}

/// The phone has had a sync at the present position, up to the message that is `postponed`.
fn acknowledge(store: Store, postponed: Option<u64>) {
    let (received, mut batch) = (store.position().into(), Batch::default());
    postponed.inspect(|&number| batch.postpone_to_device(ada(), "PHONE".into(), number));
    store.commit_blocking(std::mem::take(&mut batch)).unwrap();
    batch.remove_to_device(ada(), "PHONE".into(), received);
    store.note_acknowledgement(ada(), "PHONE".into(), received, &mut batch).unwrap();
    store.commit_blocking(batch).unwrap();
}

fn inbox(store: Store) -> Vec<String> {
    let (page, _) = store.to_device(ada(), "PHONE".into(), Default::default(), 10).unwrap();
    page.into_iter().map(|it| it.json).collect()
}

#[test]
fn a_lost_acknowledgement_takes_no_message_that_was_postponed() {
    let (process, disk, backup) = backed_up(|batch| {
        log_in(batch, "PHONE", 1);
        ["sent", "postponed"].iter().for_each(|it| send_to_phone(batch, it));
    });
    acknowledge(process.start(&disk), Some(2));
    assert_eq!(inbox(process.start(&backup)), ["postponed"]);
}

#[test]
fn an_acknowledgement_takes_no_message_of_another_history() {
    let (mut process, disk, backup) = backed_up(|batch| {
        log_in(batch, "PHONE", 1);
        send_to_phone(batch, "in both");
    });
    process.commit(&disk, |batch| send_to_phone(batch, "in one"));
    (0..3).for_each(|_| process.commit(&backup, |batch| batch.set_exempt(ada(), true)));
    acknowledge(process.start(&backup), None);
    assert_eq!(inbox(process.start(&disk)), ["in one"]);
}

#[test]
fn an_acknowledgement_counts_however_many_starts_ago_the_copy_was_made() {
    let (mut process, disk, backup) = backed_up(|batch| {
        log_in(batch, "PHONE", 1);
        send_to_phone(batch, "received");
    });
    (0..40).for_each(|_| process.commit(&disk, |batch| batch.set_exempt(ada(), true)));
    acknowledge(process.start(&disk), None);
    assert_eq!(inbox(process.start(&backup)), [""; 0]);
}

#[test]
fn a_redaction_that_an_earlier_build_noted_without_its_sender_is_read() {
    let (process, _, backup) = backed_up(|_| {});
    let (store, folders) = (process.start(&backup), [process.ledger.path().to_owned()]);
    fs::write(store.ledger_file(&folders[0]), r#"[9,{"Redacted":["!a:a.test","$b"]}]"#).unwrap();
    let lost = store.lost_removals(&folders).unwrap().redacted;
    assert_eq!(lost[room_id!("!a:a.test")][0].target, "$b");
}
