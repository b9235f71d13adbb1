//! The files of `deploy/replicated`, which the lab runs as they are.

use std::{
    env, fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

macro_rules! files {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../../deploy/replicated/", $name)))),*]
    };
}

const FILES: [(&str, &str); 5] = files!(
    "balancer.cfg",
    "create-database.sql",
    "database-node",
    "database-proxy.cfg",
    "patroni.yml"
);

pub(super) struct Recipe {
    pub(super) folder: PathBuf,
    pub(super) haproxy: PathBuf,
}

impl Recipe {
    /// The files are part of the lab's program, so that it is all that another machine needs.
    pub(super) fn unpack(folder: &Path) -> Result<Self> {
        for program in ["etcd", "etcdctl", "patroni", "psql"] {
            find(program)?;
        }
        fs::create_dir_all(folder)?;
        for (name, text) in FILES {
            fs::write(folder.join(name), text)?;
        }
        fs::set_permissions(folder.join("database-node"), fs::Permissions::from_mode(0o755))?;
        Ok(Self { folder: folder.to_owned(), haproxy: find("haproxy")? })
    }
}

fn find(program: &str) -> Result<PathBuf> {
    let path = env::var_os("PATH").unwrap_or_default();
    let folders = env::split_paths(&path).chain(["/usr/sbin".into()]);
    folders.map(|folder| folder.join(program)).find(|file| file.is_file()).with_context(|| {
        format!("a replicated server needs `{program}`: docs/postgresql.md lists the packages")
    })
}
