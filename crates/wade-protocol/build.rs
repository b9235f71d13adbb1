//! ruma's macros mark requests and responses `#[non_exhaustive]` unless this is set. Ours are built
//! field by field in the crates above, and change together with them.

fn main() {
    println!("cargo::rustc-cfg=ruma_unstable_exhaustive_types");
}
