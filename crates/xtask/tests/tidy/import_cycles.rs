//! Inside each crate, the top-level modules depend on each other in one direction only.
//! Between crates, Cargo sees to that.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};
use syn::{
    ItemMod, ItemUse, UseTree,
    visit::{self, Visit},
};

use crate::{assert_none, files, read, root, short};

/// The paths that a file names outside its tests, each as its segments.
#[derive(Default)]
struct Paths(Vec<Vec<String>>);

impl Paths {
    fn of(source: &str) -> Vec<Vec<String>> {
        let mut paths = Self::default();
        paths.visit_file(&syn::parse_file(source).expect("it compiles"));
        paths.0
    }

    fn add_tree(&mut self, mut path: Vec<String>, tree: &UseTree) {
        match tree {
            UseTree::Path(it) => {
                path.push(it.ident.to_string());
                self.add_tree(path, &it.tree);
            }
            UseTree::Name(syn::UseName { ident })
            | UseTree::Rename(syn::UseRename { ident, .. }) => {
                path.push(ident.to_string());
                self.0.push(path);
            }
            UseTree::Glob(_) => self.0.push(path),
            UseTree::Group(it) => it.items.iter().for_each(|it| self.add_tree(path.clone(), it)),
        }
    }
}

impl Visit<'_> for Paths {
    fn visit_item_use(&mut self, item: &ItemUse) {
        self.add_tree(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.0.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_item_mod(&mut self, module: &ItemMod) {
        if module.ident != "tests" {
            visit::visit_item_mod(self, module);
        }
    }
}

/// The name in the crate's root that `path` goes through, when it is written `depth` modules down.
fn name_in_root(path: &[String], depth: usize) -> Option<&String> {
    match path.iter().take_while(|segment| *segment == "super").count() {
        0 if path.first()? == "crate" => path.get(1),
        supers if supers == depth => path.get(supers),
        _ => None,
    }
}

/// Describes each cycle in a crate, given its files as their module paths and their text.
fn cycles(sources: &[(Vec<String>, String)]) -> Vec<String> {
    let is_root = |module: &[String]| matches!(module, [name] if name == "lib" || name == "main");
    let (roots, modules): (Vec<_>, Vec<_>) = sources.iter().partition(|(path, _)| is_root(path));

    // `crate::Store` is a use of the module from which the root imports that name.
    let mut home = BTreeMap::from_iter(modules.iter().map(|(it, _)| (it[0].clone(), &*it[0])));
    for path in roots.iter().flat_map(|(_, text)| Paths::of(text)) {
        if let [first, module, .., name] = &path[..]
            && (first == "self" || first == "crate")
            && let Some(&module) = home.get(module)
        {
            home.entry(name.clone()).or_insert(module);
        }
    }

    let mut graph = DiGraphMap::<&str, String>::new();
    for (module, text) in modules {
        for path in Paths::of(text) {
            let used = name_in_root(&path, module.len()).and_then(|name| home.get(name));
            if let Some(used) = used.filter(|used| **used != module[0]) {
                let example = format!("{} uses {}", module.join("::"), path.join("::"));
                graph.add_edge(&module[0], used, example);
            }
        }
    }
    let describe = |cycle: Vec<&str>| {
        let edges = graph.all_edges().filter(|(a, b, _)| cycle.contains(a) && cycle.contains(b));
        Vec::from_iter(BTreeSet::from_iter(edges.map(|(_, _, example)| &**example))).join("\n    ")
    };
    tarjan_scc(&graph).into_iter().filter(|cycle| cycle.len() > 1).map(describe).collect()
}

fn sources_in(src: &Path) -> Vec<(Vec<String>, String)> {
    let source = |file: &Path| {
        let path = file.strip_prefix(src).ok()?.with_extension("");
        let names = path.iter().map(|name| name.to_string_lossy().into_owned());
        let module = Vec::from_iter(names.filter(|name| name != "mod"));
        module.iter().all(|name| name != "tests").then(|| (module, read(file)))
    };
    files(src, "rs").iter().filter_map(|file| source(file)).collect()
}

#[test]
fn no_crate_has_a_cycle_between_its_top_level_modules() {
    let mut found = Vec::new();
    for manifest in files(root(), "toml").iter().filter(|it| it.ends_with("Cargo.toml")) {
        let src = manifest.with_file_name("src");
        if src.exists() {
            let cycles = cycles(&sources_in(&src)).into_iter();
            found.extend(cycles.map(|cycle| format!("{}:\n    {cycle}", short(&src))));
        }
    }
    assert_none("these modules import each other", &found);
}

#[test]
fn a_cycle_is_found_through_a_re_export_and_through_super() {
    let count = |b: &str| {
        let sources = [("lib", "pub use self::b::B;"), ("a", "use crate::B;"), ("b/inner", b)];
        let module = |path: &str| path.split('/').map(str::to_owned).collect();
        cycles(&sources.map(|(path, text)| (module(path), text.to_owned()))).len()
    };
    assert_eq!(count("fn f() { super::super::a::g() }"), 1);
    assert_eq!(count("use super::a; mod tests { use crate::a; }"), 0);
}
