//! A small server to break: it keeps rows in SQLite and obeys one-line orders.

use std::{
    env,
    error::Error,
    fs::{self, File},
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddrV4, TcpListener, TcpStream},
    time::{Duration, SystemTime},
};

use rusqlite::Connection;
use tempfile::TempDir;
use wade_lab_faults::{DiskModel, Fsync, Limits, Machine, Server, ServerSpec, Unsynced};

use crate::{own_address, role_args};

pub(crate) struct Subject {
    pub(crate) server: Server,
    pub(crate) address: SocketAddrV4,
    _dir: TempDir,
}

impl Subject {
    pub(crate) async fn start() -> Self {
        Self::with(Limits::default(), Fsync::Real).await
    }

    pub(crate) async fn with(limits: Limits, fsync: Fsync) -> Self {
        let (dir, address) = (TempDir::new().unwrap(), own_address());
        let data_dir = dir.path().join("data");
        let spec = ServerSpec {
            program: env::current_exe().unwrap(),
            args: role_args("subject::role_subject"),
            env: vec![
                ("ADDRESS".into(), address.to_string().into()),
                ("DATA".into(), data_dir.clone().into()),
            ],
            data_dir,
            log: dir.path().join("log"),
            address: Some(*address.ip()),
            limits,
            disk: DiskModel { unsynced: Unsynced::Losable, fsync },
        };
        let server = Server::new(&Machine::new(dir.path()).unwrap(), spec).unwrap();
        let mut subject = Self { server, address, _dir: dir };
        subject.restart().await;
        subject
    }

    pub(crate) async fn restart(&mut self) {
        self.server.start().unwrap();
        self.server.ready(self.address.into(), "/", Duration::from_secs(120)).await.unwrap();
    }

    /// Gives an order without waiting for it to be carried out.
    pub(crate) fn send(&self, order: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.write_all(format!("{order}\n").as_bytes()).unwrap();
        stream
    }

    pub(crate) fn ask(&self, order: &str) -> String {
        std::io::read_to_string(self.send(order)).unwrap()
    }

    #[track_caller]
    pub(crate) fn tell(&self, order: &str) {
        assert_eq!(self.ask(order), "ok");
    }
}

#[test]
#[ignore = "the body of a process that other tests start"]
fn role_subject() {
    let Ok(address) = env::var("ADDRESS") else { return };
    env::set_current_dir(env::var("DATA").unwrap()).unwrap();
    let db = Connection::open("rows.db").unwrap();
    db.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 20;
         CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, filler BLOB)",
    )
    .unwrap();
    for stream in TcpListener::bind(address).unwrap().incoming() {
        let (mut stream, mut order) = (stream.unwrap(), String::new());
        BufReader::new(&stream).read_line(&mut order).unwrap();
        let answer = obey(&db, &order, &mut stream).unwrap_or_else(|error| error.to_string());
        let _ = stream.write_all(answer.as_bytes());
    }
}

fn obey(db: &Connection, order: &str, stream: &mut impl Write) -> Result<String, Box<dyn Error>> {
    let commit = || db.execute("INSERT INTO rows VALUES (randomblob(16), randomblob(3000))", []);
    let query = |sql| db.query_row(sql, [], |row| row.get::<_, String>(0));
    match order.split_whitespace().collect::<Vec<_>>()[..] {
        ["GET", ..] => return Ok("HTTP/1.1 200 OK".into()),
        ["pragma", setting] => db.execute_batch(&format!("PRAGMA {setting}"))?,
        ["commit", count] => (0..count.parse::<u32>()?).try_for_each(|_| commit().map(drop))?,
        ["keep-committing"] => loop {
            commit()?;
            stream.write_all(b".")?;
        },
        ["rows"] => return Ok(query("SELECT CAST(count(*) AS TEXT) FROM rows")?),
        ["integrity"] => return Ok(query("PRAGMA integrity_check")?),
        ["write", file, text] => fs::write(file, text)?,
        ["overwrite", file, text] => {
            File::options().write(true).open(file)?.write_all(text.as_bytes())?
        }
        ["append", file, text] => {
            File::options().append(true).open(file)?.write_all(text.as_bytes())?
        }
        ["sync", file] => File::open(file)?.sync_all()?,
        ["rename", from, to] => fs::rename(from, to)?,
        ["read", file] => return Ok(fs::read_to_string(file)?),
        ["now"] => return Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs().to_string()),
        ["sqlite-now"] => return Ok(query("SELECT strftime('%s')")?),
        ["cores"] => return Ok(std::thread::available_parallelism()?.to_string()),
        ["hold-mib", mib] => {
            std::mem::forget(std::hint::black_box(vec![1_u8; mib.parse::<usize>()? << 20]))
        }
        ["spin"] => loop {
            std::hint::spin_loop();
        },
        ["call", address] => {
            let mut peer = TcpStream::connect(address)?;
            peer.write_all(b"hello")?;
            peer.read_exact(&mut [0; 5])?;
        }
        ["exit", code] => std::process::exit(code.parse()?),
        _ => return Err("no such order".into()),
    }
    Ok("ok".into())
}
