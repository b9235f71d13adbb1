//! Servers whose disks are old, empty, full or damaged.

pub(crate) mod backups;
mod behind;
mod damaged;
mod delayed;
mod empty;
mod first_start;
mod full;
mod keys;
mod ledger;
mod memberships;
mod missing_ledger;
mod old;
mod order;
mod owed_redactions;
mod power;
mod random_restores;
mod removals;
mod shares;
mod tokens;
mod uploads;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use crate::harness::{Server, World};

/// Copies the data folder and the database, as a snapshot of the machine would. Nothing tells the server of it.
pub(crate) async fn copy_disk(world: &World, server: &mut Server) -> PathBuf {
    let copy = world.folder("copy");
    server.kill();
    copy_files(&server.data_dir(), &copy);
    if let Some((cluster, url)) = server.postgres() {
        fs::write(copy.join("dump.sql"), cluster.dump(url).unwrap()).unwrap();
    }
    server.start().await;
    copy
}

pub(crate) async fn go_back_to(copy: &Path, server: &mut Server) {
    server.kill();
    server.lose_ledger();
    put_data_back(copy, server).await;
}

/// The ledger stays.
pub(crate) async fn put_data_back(copy: &Path, server: &mut Server) {
    server.kill();
    fs::remove_dir_all(server.data_dir()).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    copy_files(copy, &server.data_dir());
    if let Some((cluster, url)) = server.postgres() {
        cluster.sql(url, &fs::read_to_string(copy.join("dump.sql")).unwrap()).unwrap();
    }
    server.start().await;
}

pub(crate) async fn keep_only_the_key(server: &mut Server) {
    server.kill();
    start_with_only_the_key(server).await;
}

/// The ledger stays.
pub(crate) async fn lose_all_but_the_key_and_the_ledger(server: &mut Server) {
    server.kill();
    let ledger = server.data_dir().with_extension("ledger");
    let (away, key) = (ledger.with_extension("away"), server.data_dir().join("signing.key"));
    let contents = fs::read(&key).unwrap();
    fs::rename(&ledger, &away).unwrap();
    server.lose_everything();
    fs::rename(away, ledger).unwrap();
    fs::create_dir(server.data_dir()).unwrap();
    fs::write(key, contents).unwrap();
    server.start().await;
}

pub(crate) async fn start_with_only_the_key(server: &mut Server) {
    let key = server.data_dir().join("signing.key");
    let contents = fs::read(&key).unwrap();
    server.lose_everything();
    fs::create_dir(server.data_dir()).unwrap();
    fs::write(key, contents).unwrap();
    server.start().await;
}

/// The last words with which a command fails.
pub(crate) fn complaint(command: &mut Command) -> String {
    let output = command.env("WADE_LOG", "error").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap().lines().last().unwrap().to_owned()
}

fn copy_files(from: &Path, to: &Path) {
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}
