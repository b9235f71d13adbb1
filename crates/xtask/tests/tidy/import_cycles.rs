//! Inside each crate, the top-level modules depend on each other in one direction only.
//! Between crates, Cargo sees to that.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};

use crate::{
    assert_none, files, root, short,
    sources::{Paths, Source, sources_in},
};

/// The name in the crate's root that `path` goes through, when it is written `depth` modules down.
fn name_in_root(path: &[String], depth: usize) -> Option<&String> {
    match path.iter().take_while(|segment| *segment == "super").count() {
        0 if path.first()? == "crate" => path.get(1),
        supers if supers == depth => path.get(supers),
        _ => None,
    }
}

/// Describes each cycle in a crate.
fn cycles(sources: &[Source]) -> Vec<String> {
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
