//! The documents stay true as tests are renamed.

use std::{fs, io, path::Path};

fn sources(folder: &Path) -> io::Result<String> {
    let mut text = String::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            text += &sources(&path)?;
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            text += &fs::read_to_string(path)?;
        }
    }
    Ok(text)
}

#[test]
fn every_test_that_the_guarantees_name_exists() -> io::Result<()> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let (sources, document) =
        (sources(&crates)?, fs::read_to_string(crates.join("../docs/guarantees.md"))?);
    let quoted = document.split('`').skip(1).step_by(2);
    let names = Vec::from_iter(quoted.filter(|it| it.contains('_') && !it.contains('.')));
    assert!(!names.is_empty());
    for name in names {
        assert!(sources.contains(&format!("fn {name}(")), "there is no test {name}");
    }
    Ok(())
}
