//! Random orders of changes, copies, losses, restoring commands, kills and starts.
//!
//! Nothing that was ended comes back unless the operator chose that, and what a command prints is true.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use serde_json::json;

use super::{
    backups::back_up,
    copy_files,
    first_start::{restore_with, run, status_of_login},
};
use crate::harness::{Server, User, World};

const ROUNDS: usize = 6;
const NAMES: [&str; 2] = ["ada", "bob"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Ended {
    /// By its token.
    Session(String),
    Password(&'static str, String),
    Message(String),
    /// That anybody may register it.
    FreeName(String),
}

/// What a database has.
#[derive(Clone, Default)]
struct Contents {
    ended: BTreeSet<Ended>,
    sessions: BTreeSet<String>,
}

struct Story {
    world: World,
    server: Server,
    random: Xoshiro256PlusPlus,
    room: String,
    /// A member of the room, who logs in anew after each start.
    reader: User,
    copies: Vec<(PathBuf, Contents)>,
    /// Its `ended` must all hold. The ledger has the same, until it is lost.
    contents: Contents,
    /// Those that nothing has ended, in this history or another.
    sessions: Vec<(&'static str, String)>,
    passwords: Vec<(&'static str, String)>,
    messages: Vec<String>,
    count: usize,
}

impl Story {
    async fn new(world: World, seed: u64) -> Self {
        let mut server = Server::new(&world);
        server.set("federation.restored_wait_s", 0).start().await;
        let reader = server.user("reader").await;
        let room = reader.create_public_room().await;
        let mut story = Self {
            world,
            server,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            room,
            reader,
            copies: Vec::new(),
            contents: Contents::default(),
            sessions: Vec::new(),
            passwords: Vec::new(),
            messages: Vec::new(),
            count: 0,
        };
        for name in NAMES {
            story.log_in_with_a_new_password(name).await;
            story.say().await;
        }
        story.copy();
        story
    }

    fn fresh(&mut self, word: &str) -> String {
        self.count += 1;
        format!("{word}-{}", self.count)
    }

    fn one_in(&mut self, cases: u32) -> bool {
        self.random.random_ratio(1, cases)
    }

    async fn log_in_with_a_new_password(&mut self, name: &'static str) {
        self.end_passwords(|owner| owner == name);
        let password = self.fresh("a long password");
        let operator = self.server.client().with_token(&self.server.operator_token());
        let path = format!("/_synapse/admin/v2/users/@{name}:{}", self.server.name());
        operator.put(&path, json!({ "password": password, "logout_devices": false })).await.ok();
        let login = json!({ "type": "m.login.password", "user": name, "password": password });
        let token = self.server.client().post("/login", login).await.text("access_token");
        self.passwords.push((name, password));
        self.contents.sessions.insert(token.clone());
        self.sessions.push((name, token));
    }

    fn end_passwords(&mut self, is_ended: impl Fn(&str) -> bool) {
        let ended = self.passwords.extract_if(.., |(name, _)| is_ended(name));
        self.contents.ended.extend(ended.map(|(name, password)| Ended::Password(name, password)));
    }

    fn end_sessions(&mut self, is_ended: impl Fn(&str, &str) -> bool) {
        let ended = self.sessions.extract_if(.., |(name, token)| is_ended(name, token));
        self.contents.ended.extend(ended.map(|(_, token)| Ended::Session(token)));
    }

    fn working_sessions(&self) -> Vec<(&'static str, String)> {
        self.sessions.iter().filter(|it| self.contents.sessions.contains(&it.1)).cloned().collect()
    }

    async fn say(&mut self) {
        self.messages.push(self.reader.say(&self.room, "Secret").await);
    }

    async fn change(&mut self) {
        let (name, kind) =
            (*NAMES.choose(&mut self.random).unwrap(), self.random.random_range(0..9));
        println!("change {kind} for {name}");
        match kind {
            0 | 1 => self.log_in_with_a_new_password(name).await,
            2 | 3 => {
                let Some((name, token)) = self.working_sessions().choose(&mut self.random).cloned()
                else {
                    return;
                };
                let path = if kind == 2 { "/logout" } else { "/logout/all" };
                self.server.client().with_token(&token).post(path, json!({})).await.ok();
                self.end_sessions(|owner, other| other == token || kind == 3 && owner == name);
            }
            4 => self.say().await,
            5 => {
                let Some(event) = self.messages.pop() else { return };
                if self.reader.event(&self.room, &event).await.status == 200 {
                    let path = format!("/rooms/{}/redact/{event}/1", self.room);
                    self.reader.put(&path, json!({})).await.ok();
                    self.contents.ended.insert(Ended::Message(event));
                }
            }
            6 => {
                run(&self.server, "users", &["open-registration"]);
                self.contents.ended.retain(|it| !matches!(it, Ended::FreeName(_)));
            }
            _ => self.copy(),
        }
    }

    fn copy(&mut self) {
        let folder = match self.server.postgres() {
            None => back_up(&self.world, &self.server),
            Some((cluster, url)) => {
                let folder = self.world.folder(&format!("dump-{}", self.copies.len()));
                fs::write(folder.join("dump.sql"), cluster.dump(url).unwrap()).unwrap();
                fs::copy(self.server.data_dir().join("signing.key"), folder.join("signing.key"))
                    .unwrap();
                folder
            }
        };
        self.copies.push((folder, self.contents.clone()));
    }

    fn put_back(&self, copy: &Path) {
        fs::remove_dir_all(self.server.data_dir()).unwrap();
        fs::create_dir(self.server.data_dir()).unwrap();
        copy_files(copy, &self.server.data_dir());
        if let Some((cluster, url)) = self.server.postgres() {
            cluster.sql(url, &fs::read_to_string(copy.join("dump.sql")).unwrap()).unwrap();
        }
    }

    async fn start_on_an_empty_disk(&mut self) {
        let key = self.server.data_dir().join("signing.key");
        let (text, url) =
            (fs::read(&key).unwrap(), self.server.postgres().map(|it| it.1.to_owned()));
        fs::remove_dir_all(self.server.data_dir()).unwrap();
        fs::create_dir(self.server.data_dir()).unwrap();
        fs::write(key, text).unwrap();
        if let Some((cluster, _)) = self.server.postgres() {
            self.server.set("storage.url", cluster.new_schema().unwrap());
        }
        self.server.start().await;
        self.server.kill();
        if let Some(url) = url {
            self.server.set("storage.url", url);
        }
    }

    fn options(&mut self) -> Vec<&'static str> {
        let credentials = [
            None,
            None,
            Some("--keep-passwords"),
            Some("--keep-sessions"),
            Some("--reset-passwords"),
        ];
        let credentials = *credentials.choose(&mut self.random).unwrap();
        credentials.into_iter().chain(self.one_in(5).then_some("--undo-removals")).collect()
    }

    /// Gives the options of all commands, and what the last has printed.
    fn tell(&mut self, copy: &Path) -> (Vec<&'static str>, String) {
        let mut options = self.options();
        let mut said = if self.server.postgres().is_none() && self.one_in(2) {
            restore_with(&mut self.server, copy, &options)
        } else {
            self.put_back(copy);
            run(&self.server, "restored", &options)
        };
        if self.one_in(3) {
            let more = self.options();
            said = run(&self.server, "restored", &more);
            // A later command does not keep those choices.
            options.retain(|it| !it.starts_with("--keep"));
            options.extend(more);
        }
        if self.one_in(4) {
            run(&self.server, "sign-anyway", &[]);
        }
        (options, said)
    }

    async fn lose_and_restore(&mut self) {
        self.server.kill();
        let (has_ledger, is_emptied) = (!self.one_in(3), self.one_in(5));
        let (copy, copied) = self.copies.choose(&mut self.random).unwrap().clone();
        let (is_told, is_ledger_late) =
            (!has_ledger || !self.one_in(5), has_ledger && self.one_in(5));
        if !has_ledger {
            self.server.lose_ledger();
        }
        if is_emptied {
            self.start_on_an_empty_disk().await;
        }
        let ledger = self.server.data_dir().with_extension("ledger");
        let away = ledger.with_extension("away");
        if is_ledger_late {
            fs::rename(&ledger, &away).unwrap();
        }
        let (options, said) = if is_told { self.tell(&copy) } else { Default::default() };
        if !is_told {
            self.put_back(&copy);
        }
        if is_ledger_late {
            fs::rename(away, ledger).unwrap();
        }
        let is_cut_short = self.one_in(4);
        println!(
            "{copy:?} ledger: {has_ledger}, emptied: {is_emptied}, told: {is_told}, late: {is_ledger_late}, cut short: {is_cut_short}, {options:?}\n{said}"
        );

        let chose = |option| options.contains(&option);
        self.contents.sessions = copied.sessions;
        self.contents.ended.retain(|it| {
            copied.ended.contains(it)
                || match it {
                    Ended::Session(_) => has_ledger || !chose("--keep-sessions"),
                    Ended::Password(..) => {
                        has_ledger || !chose("--keep-sessions") && !chose("--keep-passwords")
                    }
                    Ended::Message(_) => has_ledger && !chose("--undo-removals"),
                    Ended::FreeName(_) => true,
                }
        });
        if is_cut_short {
            let obstacle = self.server.data_dir().join("operator.token");
            fs::create_dir(&obstacle).unwrap();
            self.server.refuses_to_start().await;
            fs::remove_dir(obstacle).unwrap();
        }
        self.server.start().await;
        self.check(Some(&*said).filter(|_| is_told && !is_ledger_late)).await;
    }

    async fn status_of_session(&self, token: &str) -> u16 {
        self.server.client().with_token(token).get("/account/whoami").await.status
    }

    /// With what a command has `said`, if nothing has changed since.
    async fn check(&mut self, said: Option<&str>) {
        let says = |words| said.is_some_and(|it| it.contains(words));
        if says("needs a new password") {
            self.end_passwords(|_| true);
        }
        if says("needs a new password") || says("logs out all users") {
            self.end_sessions(|_, _| true);
        }
        for (_, token) in self.working_sessions() {
            if self.status_of_session(&token).await != 200 {
                assert!(said.is_none() || says("stay ended"), "a session has ended unannounced");
                self.contents.sessions.remove(&token);
            }
        }
        let name = self.fresh("newcomer");
        let is_open = User::try_to_register(&self.server.client(), &name).await.status == 200;
        assert!(said.is_none() || is_open != says("obody can register"), "{is_open}");

        self.reader = self.server.returning_user("reader").await;
        for ended in &self.contents.ended {
            let holds = match ended {
                Ended::Session(token) => self.status_of_session(token).await == 401,
                Ended::Password(name, password) => {
                    status_of_login(&self.server, name, password).await == 403
                }
                Ended::Message(id) => {
                    !self.reader.event(&self.room, id).await.body.to_string().contains("Secret")
                }
                Ended::FreeName(name) => {
                    User::try_to_register(&self.server.client(), name).await.status != 200
                }
            };
            assert!(holds, "{ended:?} has come back");
        }
        self.contents.ended.extend(is_open.then_some(Ended::FreeName(name)));
    }
}

async fn play(new_world: fn() -> World, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let mut story = Story::new(new_world(), seed).await;
        for _ in 0..ROUNDS {
            for _ in 0..story.random.random_range(0..6) {
                story.change().await;
            }
            if story.one_in(5) {
                // With only the ledger lost, or nothing.
                story.server.kill();
                story.one_in(2).then(|| story.server.lose_ledger());
                story.server.start().await;
            }
            story.lose_and_restore().await;
        }
    }
}

#[tokio::test]
async fn no_order_of_restores_on_sqlite_brings_back_what_was_ended() {
    play(World::on_sqlite, 0..8).await;
}

#[tokio::test]
async fn no_order_of_restores_on_postgresql_brings_back_what_was_ended() {
    play(World::on_postgres, 8..12).await;
}
