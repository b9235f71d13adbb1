//! A real, throw-away PostgreSQL for tests.
//!
//! It listens on loopback, keeps its files in the temporary folder, and is removed when the process
//! that started it ends, however that happens. This crate knows nothing of Wade.

use std::{
    env, fs,
    hash::{BuildHasher, RandomState},
    net::{Ipv4Addr, SocketAddr},
    os::unix::{
        fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::LazyLock,
};

use anyhow::{Context, Result, ensure};
use socket2::{Domain, Socket, Type};

/// Tests that can run on either store use PostgreSQL when this variable is `postgres`.
pub const STORE_VARIABLE: &str = "TEST_STORE";

/// A new server's files are copied from the [`Template`] whose path is in this variable, if it is set.
pub const TEMPLATE_VARIABLE: &str = "TEST_POSTGRES_TEMPLATE";

pub const HOW_TO_INSTALL: &str = "the tests need PostgreSQL 14 or later, installed but not \
    necessarily running (on Debian: apt-get install postgresql)";

/// PostgreSQL refuses to run as root, so root runs it as `nobody`.
const NOBODY: u32 = 65534;

/// Without `fsync` the data still survives a crash of PostgreSQL, though not one of the machine.
const SETTINGS: &str = "
    listen_addresses = '127.0.0.1'
    unix_socket_directories = ''
    max_connections = 1000
    fsync = off
    max_wal_size = 128MB
";

/// Waits until its input is closed, and then stops the server and removes its files.
const CLEAN_UP: &str =
    r#"read _; "$0" stop --silent --mode immediate --pgdata "$1/data"; rm -rf "$1""#;

/// Whether the tests have been asked to run on PostgreSQL.
pub fn is_chosen() -> bool {
    match env::var(STORE_VARIABLE).as_deref() {
        Ok("postgres") => true,
        Ok("sqlite") | Err(_) => false,
        Ok(other) => panic!("{STORE_VARIABLE} is `postgres` or `sqlite`, and not `{other}`"),
    }
}

/// The folder with PostgreSQL's programs, which Debian keeps off the `PATH`.
pub fn find_programs() -> Option<PathBuf> {
    let path = env::var_os("PATH").unwrap_or_default();
    let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let newest = versions.map(|version| version.path().join("bin")).filter(has_programs).max();
    env::split_paths(&path).find(has_programs).or(newest)
}

fn has_programs(folder: &impl AsRef<Path>) -> bool {
    ["initdb", "pg_ctl", "psql"].iter().all(|name| folder.as_ref().join(name).is_file())
}

/// The files of a server that has never run. Copying them takes a fifteenth of the time of making them.
pub struct Template(Cluster);

impl Template {
    pub fn new() -> Result<Self> {
        Cluster::create(None).map(Self)
    }

    pub fn path(&self) -> &Path {
        &self.0.folder
    }
}

/// One PostgreSQL server.
pub struct Cluster {
    programs: PathBuf,
    folder: PathBuf,
    user: Option<u32>,
    port: u16,
    /// Bound but not listening, so that nobody else is given the port while PostgreSQL is down.
    _reserved: Socket,
    password: String,
    cleaner: Option<Child>,
}

impl Cluster {
    /// The server that all tests in this process share, each in a schema of its own.
    pub fn shared() -> &'static Self {
        static SHARED: LazyLock<Result<Cluster>> = LazyLock::new(Cluster::new);
        SHARED.as_ref().unwrap_or_else(|error| panic!("cannot start PostgreSQL: {error:#}"))
    }

    /// A running server, for a test that will stop it or change its settings.
    pub fn new() -> Result<Self> {
        let cluster = Self::create(env::var_os(TEMPLATE_VARIABLE).map(PathBuf::from))?;
        let log = || fs::read_to_string(cluster.folder.join("log")).unwrap_or_default();
        cluster.start().with_context(|| format!("it did not start: {}", log()))?;
        Ok(cluster)
    }

    fn create(template: Option<PathBuf>) -> Result<Self> {
        let programs = find_programs().context(HOW_TO_INSTALL)?;
        let folder = env::temp_dir().join(random_name("wade-postgres"));
        fs::DirBuilder::new().mode(0o700).create(&folder)?;
        let user = (fs::metadata(&folder)?.uid() == 0).then_some(NOBODY);
        chown(&folder, user, user)?;
        let password = random_name("password");
        let _reserved = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        _reserved.set_reuse_address(true)?;
        _reserved.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        let port = _reserved.local_addr()?.as_socket().context("it has no address")?.port();
        let mut cluster = Self { programs, folder, user, port, _reserved, password, cleaner: None };

        let mut cleaner = cluster.command("/bin/sh");
        cleaner.args(["-c", CLEAN_UP]).arg(cluster.programs.join("pg_ctl")).arg(&cluster.folder);
        // In a process group of its own, it survives the Ctrl-C that ends the tests.
        cleaner.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        cluster.cleaner = Some(cleaner.spawn()?);

        if let Some(template) = template {
            cluster.password = fs::read_to_string(template.join("password"))?;
            run(cluster.command("/bin/cp").arg("-a").arg(template.join("data")).arg("."))?;
            return Ok(cluster);
        }
        fs::write(cluster.folder.join("password"), &cluster.password)?;
        let options = "--pgdata data --username wade --pwfile password --auth scram-sha-256 \
                       --encoding UTF8 --no-locale --no-sync";
        run(cluster.command("initdb").args(options.split_whitespace()))?;
        cluster.configure(SETTINGS)?;
        Ok(cluster)
    }

    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.port).into()
    }

    /// Creates an empty schema, and returns a URL that leads into it.
    pub fn new_schema(&self) -> Result<String> {
        let (Self { password, .. }, address, name) = (self, self.address(), random_name("test"));
        let url =
            format!("postgres://wade:{password}@{address}/postgres?options=-csearch_path%3D{name}");
        self.sql(&url, &format!("CREATE SCHEMA {name}"))?;
        Ok(url)
    }

    /// Runs `script` with `psql`, and returns the rows, one a line.
    pub fn sql(&self, url: &str, script: &str) -> Result<String> {
        let file = self.folder.join(random_name("script"));
        fs::write(&file, script)?;
        chown(&file, self.user, self.user)?;
        let options = ["-XAtq", "--set=ON_ERROR_STOP=1", "--dbname", url, "--file"];
        run(self.command("psql").args(options).arg(file))
    }

    /// Everything in the schema to which `url` leads, as a script with which [`Self::sql`] puts it back.
    pub fn dump(&self, url: &str) -> Result<String> {
        let schema = self.sql(url, "SELECT current_schema()")?;
        run(self.command("pg_dump").args(["--clean", "--dbname", url, "--schema", schema.trim()]))
    }

    /// Offers TLS from the next start on.
    pub fn enable_tls(&self, certificate: &Path, key: &Path) -> Result<()> {
        for (from, name) in [(certificate, "data/server.crt"), (key, "data/server.key")] {
            let to = self.folder.join(name);
            fs::copy(from, &to)?;
            chown(&to, self.user, self.user)?;
            fs::set_permissions(&to, fs::Permissions::from_mode(0o600))?;
        }
        self.configure("ssl = on\n")
    }

    /// Stops it without a checkpoint, as a crash would.
    pub fn crash(&self) -> Result<()> {
        run(self.command("pg_ctl").args(["stop", "--pgdata=data", "--mode=immediate"])).map(drop)
    }

    /// Returns once it accepts connections.
    pub fn start(&self) -> Result<()> {
        let port = format!("--options=-p {}", self.port);
        run(self.command("pg_ctl").args(["start", "--pgdata=data", "--log=log", &port])).map(drop)
    }

    fn configure(&self, lines: &str) -> Result<()> {
        let path = self.folder.join("data/postgresql.conf");
        Ok(fs::write(&path, fs::read_to_string(&path)? + lines)?)
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.current_dir(&self.folder).env_clear().env("PATH", "/usr/bin:/bin");
        if let Some(user) = self.user {
            command.uid(user).gid(user);
        }
        command
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Waiting for a child closes its input first.
        _ = self.cleaner.take().map(|mut cleaner| cleaner.wait());
    }
}

fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn random_name(prefix: &str) -> String {
    format!("{prefix}_{:016x}", RandomState::new().hash_one(()))
}
