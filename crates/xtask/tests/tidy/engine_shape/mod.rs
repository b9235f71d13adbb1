//! The room engine keeps its shape: modules in an order, and no type that has or does everything.
//!
//! ARCHITECTURE.md says what each module is for. If a change meets a limit here, move something to
//! the module that it belongs to, or give it a type of its own. Do not raise the limit.

mod outline;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
};

use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};

use self::outline::{Method, Outline};
use crate::{
    assert_none, root,
    sources::{Paths, Source, sources_in},
};

/// Each module, and those below it, which are all that it may name.
const ORDER: [(&str, &[&str]); 8] = [
    ("base", &[]),
    ("judge", &["base"]),
    ("heads", &["base", "judge"]),
    ("outbox", &["base", "judge"]),
    ("timeline", &["base", "judge"]),
    ("history", &["base", "judge", "timeline"]),
    ("told", &["base", "judge", "heads", "outbox", "timeline", "history"]),
    ("flows", &["base", "judge", "heads", "outbox", "timeline", "history", "told", TOP]),
];
/// Stands for `engine/mod.rs`, which may name every module.
const TOP: &str = "mod.rs";

const MOST_FIELDS_OF_ENGINE: usize = 14;
const MOST_FIELDS: usize = 20;
const MOST_METHODS_OF_ENGINE: usize = 170;
const MOST_METHODS: usize = 190;
/// A `Deref` to a larger type would hide who calls whom.
const MOST_METHODS_BY_DEREF: usize = 40;
const MOST_FILES_IN_A_CYCLE: usize = 12;
const MOST_METHODS_IN_A_CYCLE: usize = 3;
/// These can change anything in an event's record or a row of the log.
const RAW_WRITES: [&str; 2] = ["amend", "set_log_row"];

struct File {
    /// The module's path from the crate's root.
    place: Vec<String>,
    /// The paths that it names in its crate, each from the root.
    paths: Vec<Vec<String>>,
    outline: Outline,
}

impl File {
    fn new((mut place, text): Source) -> Self {
        place.retain(|name| name != "lib");
        let from_root = |path: Vec<String>| {
            let ups = path.iter().take_while(|it| *it == "super").count();
            match &*path[0] {
                "crate" => Some(path[1..].to_vec()),
                "self" => Some([&place, &path[1..]].concat()).filter(|_| path.len() > 1),
                "super" => Some([&place[..place.len() - ups], &path[ups..]].concat()),
                _ => None,
            }
        };
        let paths = Paths::of(&text).into_iter().filter_map(from_root).collect();
        Self { place, paths, outline: Outline::of(&text) }
    }

    fn is_under(&self, name: &str) -> bool {
        self.place.first().is_some_and(|first| first == name)
    }

    /// The module of the engine that it is in.
    fn module(&self) -> &str {
        self.place.get(1).map_or(TOP, String::as_str)
    }

    fn name(&self) -> String {
        self.place.join("/")
    }
}

/// The files of wade-rooms.
struct Shape(Vec<File>);

impl Shape {
    fn engine(&self) -> impl Iterator<Item = &File> {
        self.0.iter().filter(|file| file.is_under("engine"))
    }

    fn methods(&self) -> impl Iterator<Item = (&File, &Method)> {
        self.engine().flat_map(|file| file.outline.methods.iter().map(move |it| (file, it)))
    }

    fn methods_of(&self, owner: &str) -> usize {
        self.methods().filter(|(_, method)| method.owner == owner).count()
    }

    /// The module of the engine that `path` leads into, be it through a re-export.
    fn module_of<'a>(&'a self, path: &'a [String]) -> Option<&'a str> {
        let exported = |place: &[&str], name: &String| {
            let files = self.0.iter().filter(|file| file.place == place);
            let mut paths = files.flat_map(|file| &file.paths);
            paths.find(|it| it.len() > place.len() + 1 && it.last() == Some(name))
        };
        match path {
            [first, rest @ ..] if first == "engine" => Some(match rest.first() {
                Some(name) if self.engine().any(|file| file.module() == name) => name,
                Some(name) => {
                    return exported(&["engine"], name).map_or(Some(TOP), |it| self.module_of(it));
                }
                None => TOP,
            }),
            [name, ..] => self.module_of(exported(&[], name).filter(|it| it[0] == "engine")?),
            [] => None,
        }
    }

    fn out_of_order(&self) -> Vec<String> {
        let mut found = Vec::new();
        for file in self.engine().filter(|file| file.module() != TOP) {
            let Some((own, below)) = ORDER.iter().find(|(it, _)| *it == file.module()) else {
                found.push(format!("{} is in none of the modules", file.name()));
                continue;
            };
            for path in &file.paths {
                if self.module_of(path).is_some_and(|it| it != *own && !below.contains(&it)) {
                    found.push(format!("{} names {}", file.name(), path.join("::")));
                }
            }
        }
        found
    }

    fn too_large(&self) -> Vec<String> {
        let mut found = Vec::new();
        for (name, fields) in self.engine().flat_map(|file| &file.outline.types) {
            let (most_fields, most_methods) = match &**name {
                "Engine" => (MOST_FIELDS_OF_ENGINE, MOST_METHODS_OF_ENGINE),
                _ => (MOST_FIELDS, MOST_METHODS),
            };
            let methods = self.methods_of(name);
            for (count, what, most) in
                [(*fields, "fields", most_fields), (methods, "methods", most_methods)]
            {
                found.extend(
                    (count > most).then(|| format!("{name} has {count} {what}, over {most}")),
                );
            }
        }
        let targets = self.engine().flat_map(|file| &file.outline.deref_targets);
        let targets = targets.filter(|it| self.methods_of(it) > MOST_METHODS_BY_DEREF);
        found.extend(targets.map(|it| format!("a type dereferences to {it}")));
        found
    }

    /// A call of one of these needs no import, so it could go upwards unseen.
    fn stray_methods(&self) -> Vec<String> {
        let mut homes = BTreeMap::<&str, Vec<&str>>::from([("Engine", vec!["flows"])]);
        for file in self.engine() {
            for (name, _) in &file.outline.types {
                homes.entry(name).or_default().push(file.module());
            }
        }
        let strays = self.methods().filter(|(file, method)| {
            let homes = homes.get(&*method.owner).filter(|_| !method.is_of_a_trait);
            homes.is_some_and(|homes| !homes.contains(&file.module()))
        });
        strays.map(|(file, it)| format!("{}::{} in {}", it.owner, it.name, file.name())).collect()
    }

    fn long_cycles(&self) -> Vec<String> {
        let named = BTreeMap::from_iter(self.methods().map(|it| ((&*it.1.owner, &*it.1.name), it)));
        let (mut by_method, mut by_file) = (DiGraphMap::<_, ()>::new(), DiGraphMap::<_, ()>::new());
        for (&caller, (file, method)) in &named {
            for called in method.calls.own.iter().map(|name| (caller.0, &**name)) {
                if let Some((other, _)) = named.get(&called) {
                    by_method.add_edge(caller, called, ());
                    by_file.add_edge(&file.place, &other.place, ());
                }
            }
        }
        fn longer_than<T: Debug>(most: usize, cycles: Vec<Vec<T>>) -> Vec<String> {
            cycles.iter().filter(|it| it.len() > most).map(|it| format!("{it:?}")).collect()
        }
        let of_methods = longer_than(MOST_METHODS_IN_A_CYCLE, tarjan_scc(&by_method));
        [of_methods, longer_than(MOST_FILES_IN_A_CYCLE, tarjan_scc(&by_file))].concat()
    }

    fn raw_writes(&self) -> Vec<String> {
        let outside = self.methods().filter(|(file, _)| file.module() != "base");
        let writers = outside.filter(|(_, Method { calls, .. })| {
            RAW_WRITES.iter().any(|&it| calls.own.contains(it) || calls.others.contains(it))
        });
        writers.map(|(file, method)| format!("{} in {}", method.name, file.name())).collect()
    }

    fn imports_of_the_view(&self) -> Vec<String> {
        let view = self.0.iter().filter(|file| file.is_under("view"));
        let paths = view.flat_map(|file| file.paths.iter().map(move |path| (file, path)));
        let paths = paths.filter(|(_, path)| self.module_of(path).is_some());
        let named = paths.map(|(file, path)| format!("{} names {}", file.name(), path.join("::")));
        Vec::from_iter(BTreeSet::from_iter(named))
    }
}

fn shape() -> Shape {
    let sources = sources_in(&root().join("crates/wade-rooms/src"));
    let shape = Shape(sources.into_iter().map(File::new).collect());
    assert!(shape.methods_of("Engine") > 0, "the engine has moved");
    shape
}

#[test]
fn a_module_of_the_engine_names_only_those_below_it() {
    assert_none("these are out of order", &shape().out_of_order());
}

#[test]
fn no_type_of_the_engine_has_or_does_everything() {
    assert_none("these are too large", &shape().too_large());
}

#[test]
fn a_type_of_the_engine_has_its_methods_in_its_own_module() {
    assert_none("these are elsewhere", &shape().stray_methods());
}

#[test]
fn the_engines_calls_run_one_way() {
    assert_none("these call each other", &shape().long_cycles());
}

#[test]
fn records_and_log_rows_are_changed_only_by_named_changes() {
    assert_none("these write directly", &shape().raw_writes());
}

#[test]
fn the_view_does_not_know_the_engine() {
    assert_none("these belong beside the engine", &shape().imports_of_the_view());
}

/// A small crate that keeps every rule, with one more file.
fn sample(path: &str, text: &str) -> Shape {
    let sources = [
        ("lib", "pub use self::engine::Gap;"),
        ("engine", "pub use self::history::Gap; struct Engine;"),
        ("engine/base", "struct Events; impl Events { fn set(&self) { self.amend() } }"),
        ("engine/history", "use super::base::Events; struct Gap;"),
        ("engine/flows", "use super::{Engine, Gap}; impl Engine { fn add() {} }"),
        (path, text),
    ];
    let source =
        |(path, text): (&str, &str)| (path.split('/').map(Into::into).collect(), text.into());
    Shape(sources.map(source).map(File::new).into())
}

#[test]
fn a_name_from_above_is_found_by_any_path() {
    let count = |path, text| sample(path, text).out_of_order().len();
    for text in [
        "use super::super::history::Gap;",
        "use crate::engine::Gap;",
        "use crate::Gap;",
        "fn f(it: &crate::engine::Engine) {}",
        "fn f() { assert!(crate::Gap::is_open()) }",
    ] {
        assert_eq!(
            (count("engine/heads/x", text), count("engine/flows/x", text)),
            (1, 0),
            "{text}"
        );
    }
    assert_eq!(count("engine/ninth", ""), 1);
    assert_eq!(sample("view/x", "use crate::{Gap, Result};").imports_of_the_view().len(), 1);
}

#[test]
fn a_breach_of_each_other_rule_is_found() {
    let counts = |text: &str| {
        let it = sample("engine/judge", text);
        [it.too_large(), it.stray_methods(), it.long_cycles(), it.raw_writes()].map(|it| it.len())
    };
    let ring = |length: usize| {
        let method = |n| format!("fn m{n}(&self) {{ self.m{}() }}", (n + 1) % length);
        format!("struct Judge; impl Judge {{ {} }}", String::from_iter((0..length).map(method)))
    };
    assert_eq!(counts(&ring(MOST_METHODS_IN_A_CYCLE)), [0, 0, 0, 0]);
    assert_eq!(counts(&ring(MOST_METHODS_IN_A_CYCLE + 1)), [0, 0, 1, 0]);
    assert_eq!(counts(&ring(MOST_METHODS + 1)), [1, 0, 1, 0]);
    let inheriting = ring(MOST_METHODS_BY_DEREF + 1) + "impl Deref for A { type Target = Judge; }";
    assert_eq!(counts(&inheriting), [1, 0, 1, 0]);
    assert_eq!(counts(&format!("struct Wide({});", "u8,".repeat(MOST_FIELDS + 1))), [1, 0, 0, 0]);
    assert_eq!(counts("impl Events { fn f() {} } fn g(engine: &mut Engine) {}"), [0, 2, 0, 0]);
    assert_eq!(counts("fn f(events: &mut Events) { events.amend() }"), [0, 0, 0, 1]);
}
