//! Every statement in this crate is valid on PostgreSQL, even one that no other test reaches.

use std::{fs, path::Path};

use super::new_schema;
use crate::{Database, Store, postgres::Postgres};

/// The string literals that are whole statements. Those that code puts together are left out.
fn statements(folder: &Path) -> Vec<String> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        if ["postgres", "sqlite", "tests"].contains(&name) {
            continue;
        } else if path.is_dir() {
            found.extend(statements(&path));
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let verbs = ["SELECT ", "INSERT ", "UPDATE ", "DELETE ", "WITH "];
            let source = fs::read_to_string(path).unwrap();
            let literals =
                source.split('"').filter(|it| verbs.iter().any(|verb| it.starts_with(verb)));
            let whole = literals.filter(|it| !it.ends_with([' ', '(']) && !it.contains('{'));
            found.extend(whole.map(|it| it.replace("\\\n", "")));
        }
    }
    found
}

#[test]
fn postgresql_accepts_every_statement() {
    let postgres = Postgres::open(&new_schema()).unwrap();
    let _schema = Store::new(postgres.clone()).unwrap();
    let statements = statements(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    assert!(statements.len() > 50);

    let refusals = statements.iter().filter_map(|sql| {
        let script = format!("PREPARE checked AS {sql}; DEALLOCATE checked").leak();
        let outcome = postgres.transaction(&mut |transaction| transaction.define(script));
        // In use, a parameter has the type of its value.
        let error = outcome.err().filter(|it| !it.to_string().contains("could not determine"))?;
        Some(format!("{sql}\n    {error}\n"))
    });
    let refusals: String = refusals.collect();
    assert!(refusals.is_empty(), "{refusals}");
}
