//! Compiles the preload library, which the crate then carries inside itself.

use std::{env, error::Error, path::Path};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=shim");
    let status = cc::Build::new()
        .opt_level(2)
        .try_get_compiler()?
        .to_command()
        .args([
            "-shared",
            "-fPIC",
            "-U_FORTIFY_SOURCE",
            "shim/shim.c",
            "shim/disk.c",
            "-ldl",
            "-lpthread",
            "-o",
        ])
        .arg(Path::new(&env::var("OUT_DIR")?).join("shim.so"))
        .status()?;
    if status.success() { Ok(()) } else { Err("the preload library did not compile".into()) }
}
