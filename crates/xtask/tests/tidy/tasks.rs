//! The server starts its tasks through `wade-tasks`, which counts them, gives them a span, and
//! notices when one panics.

use crate::{assert_none, files, read, root, short};

#[test]
fn the_server_starts_tasks_in_one_way() {
    let mut found = Vec::new();
    for file in files(&root().join("crates"), "rs") {
        let (name, text) = (short(&file), read(&file));
        let is_exempt = name.contains("test") || name.starts_with("crates/wade-tasks/");
        let before_tests = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
        if !is_exempt && before_tests.contains("tokio::spawn(") {
            found.push(name);
        }
    }
    assert_none("these call `tokio::spawn` in place of `wade_tasks::spawn`", &found);
}
