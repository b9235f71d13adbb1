//! Checks on the repository itself: its layering, its dependencies' licences, and that
//! its documents point at things that exist.

mod bare_memberships;
mod cited_tests;
mod engine_shape;
mod import_cycles;
mod licences;
mod links;
mod lints;
mod merges;
mod notaries;
mod orphans;
mod packed_types;
mod saved_fields;
mod sources;
mod tasks;
mod version;

use std::{
    fs,
    path::{Path, PathBuf},
};

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("xtask is in crates/")
}

/// Every file under `folder` with this extension.
fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    all_files(folder).filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
}

/// It leaves out what is built or installed.
fn all_files(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let walk = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter();
    let is_ours = |name: &str| !matches!(name, "target" | "node_modules" | ".git");
    walk.filter_entry(move |entry| is_ours(&entry.file_name().to_string_lossy()))
        .map(|entry| entry.expect("the repository can be read").into_path())
}

fn read(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// The path from the repository's root, for messages.
fn short(path: &Path) -> String {
    path.strip_prefix(root()).unwrap_or(path).display().to_string()
}

#[track_caller]
fn assert_none(what: &str, found: &[String]) {
    assert!(found.is_empty(), "{what}:\n  {}", found.join("\n  "));
}
