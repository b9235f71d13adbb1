//! A file that no `mod` names is never compiled, so its tests never run, and nothing says so.

use std::path::Path;

use super::{assert_none, files, read, root, short};

#[test]
fn every_source_file_is_a_module() {
    let sources = ["crates", "lab"].into_iter().flat_map(|it| files(&root().join(it), "rs"));
    let orphans = sources.filter(|path| !is_a_target(path) && !is_declared(path));
    assert_none("no `mod` names these files", &Vec::from_iter(orphans.map(|path| short(&path))));
}

/// Whether Cargo finds the file by itself.
fn is_a_target(path: &Path) -> bool {
    let in_package = path.ancestors().skip(1).take(2).any(|it| it.join("Cargo.toml").exists());
    let is_in_src = path.parent().is_some_and(|folder| folder.ends_with("src"));
    ["lib.rs", "main.rs"].iter().any(|name| path.ends_with(name)) || in_package && !is_in_src
}

fn is_declared(path: &Path) -> bool {
    let module = path.with_extension("");
    let module = module.parent().filter(|_| module.ends_with("mod")).unwrap_or(&module);
    let (Some(folder), Some(name)) = (module.parent(), module.file_name()) else { return false };
    let name = name.to_string_lossy();
    let mentions = [format!("mod {name};"), format!("/{name}.rs\"]")];
    let parents = ["mod.rs", "lib.rs", "main.rs", "../lib.rs"].map(|it| folder.join(it));
    let mut parents =
        parents.into_iter().chain([folder.with_extension("rs")]).filter(|it| it.exists());
    parents.any(|parent| mentions.iter().any(|mention| read(&parent).contains(mention)))
}
