//! Wade and Synapse both ask a public notary unless their settings name others. No program here may call it.

use std::fs;

use crate::{all_files, assert_none, root, short};

/// What shows that a file writes a server's settings, and what it must then name.
const RULES: [(&[&str], &str); 2] = [
    (&["\nserver_name = ", " server_name = ", "\"server_name = "], "notaries"),
    (&["report_stats\":"], "trusted_key_servers"),
];

/// The server's own code, which starts no server, and what only tells of settings.
fn is_exempt(path: &str) -> bool {
    let is_product = path.starts_with("crates/") && path.split('/').nth(2) == Some("src");
    is_product && !path.starts_with("crates/xtask/") || path.ends_with(".md")
}

fn forgets_notaries(text: &str) -> bool {
    let text = text.replace("let server_name = ", "");
    RULES
        .iter()
        .any(|(signs, name)| signs.iter().any(|it| text.contains(it)) && !text.contains(name))
}

#[test]
fn whatever_writes_a_servers_settings_names_its_notaries() {
    let mut found = Vec::from_iter(all_files(root()).map(|file| short(&file)));
    found.retain(|path| {
        !is_exempt(path)
            && fs::read_to_string(root().join(path)).is_ok_and(|text| forgets_notaries(&text))
    });
    assert_none("these would run a server that asks the default notary", &found);
}
