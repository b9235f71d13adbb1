//! A struct of the engine that has a `Saved` field is saved by `impl_part!`. The compiler then sees to it
//! that no field is forgotten, in that struct or in the one that holds it.

use quote::ToTokens;
use syn::{Fields, Item};

use crate::{assert_none, files, read, root, short};

/// These hold the batch themselves, so they use `save_parts!`.
const ROOTS: [&str; 3] = ["Base", "Engine", "WriteBuffer"];

fn unsaved_structs(source: &str) -> Vec<String> {
    let items = syn::parse_file(source).expect("it is Rust").items;
    let names = items.into_iter().filter_map(|item| {
        let Item::Struct(it) = item else { return None };
        let Fields::Named(fields) = &it.fields else { return None };
        fields.to_token_stream().to_string().contains("Saved <").then(|| it.ident.to_string())
    });
    let is_saved =
        |name: &str| ROOTS.contains(&name) || source.contains(&format!("impl_part!({name} {{"));
    names.filter(|name| !is_saved(name)).collect()
}

#[test]
fn every_struct_with_a_saved_field_is_a_part() {
    let mut found = Vec::new();
    for file in files(&root().join("crates/wade-rooms/src/engine"), "rs") {
        let names = unsaved_structs(&read(&file));
        found.extend(names.iter().map(|name| format!("{}: {name}", short(&file))));
    }
    assert_none("these have a `Saved` field, and no `impl_part!`", &found);
}

#[test]
fn a_saved_field_is_found_inside_a_collection() {
    let source = "struct Rows { open: BTreeMap<usize, Saved<u32>> } struct Other { count: u32 }";
    assert_eq!(unsaved_structs(source), ["Rows"]);
    assert!(unsaved_structs(&format!("{source} impl_part!(Rows {{ parts: [open] }});")).is_empty());
}
